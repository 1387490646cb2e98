#!/usr/bin/env python3
"""P7: a client waits at most 1.25 times its mirror-only time plus 1 s, also for a mirror without .pkgswarm/.

Trigger: the origin is stopped. One mirror has the packages but no piece hash lists, and sends 22 kB/s. The roster's other
mirror refuses connections. A client requests two packages of 480 kB, one after the other.
Expected: they arrive within that limit, because the mirror sends each once.
With --control the roster lacks the second mirror.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.network import allocate_address

PATHS = [f"pool/main/example{index}_1_amd64.deb" for index in range(2)]
ORIGIN_ONLY_PATH = "pool/main/other_1_amd64.deb"
FILE_SIZE, BYTES_PER_SECOND = 480_000, 22_000


def hide_metadata(handler):
    if handler.archive_path not in PATHS:
        handler.send_content(404, b"")
    return handler.archive_path not in PATHS


def check_promise():
    mirror = Mirror(bytes_per_second=BYTES_PER_SECOND)
    with start_cluster([mirror.url] + ([] if IS_CONTROL else [f"http://{allocate_address()}"])) as cluster:
        mirror.directory, mirror.intercept = cluster.archive_directory, hide_metadata
        contents = [cluster.write_file(path, generate_content(path, FILE_SIZE)) for path in PATHS]
        cluster.write_file(ORIGIN_ONLY_PATH, b"content")
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        # The peer asks both mirrors for this file, so that their later order is not random.
        peer.fetch_file(ORIGIN_ONLY_PATH)
        cluster.origin.kill_process()
        time.sleep(2)

        start_time = time.monotonic()
        for path, content in zip(PATHS, contents):
            status_code, body = PipelinedClient(peer.http_address, [path]).read_response()
            if (status_code, body) != (200, content):
                return False, f"{path} got status {status_code} with {len(body)} bytes"
        duration_s, total_size = time.monotonic() - start_time, len(PATHS) * FILE_SIZE
        limit_s = 1.25 * total_size / BYTES_PER_SECOND + 1
        request_count = sum(request.method == "GET" and request.path in PATHS for request in mirror.requests)
        return duration_s <= limit_s, (f"{len(PATHS)} packages took {duration_s:.0f} s (limit {limit_s:.0f} s); the mirror sent "
                                       f"{mirror.sent_bytes} bytes for {total_size}, in {request_count} requests")


run_check(check_promise)
