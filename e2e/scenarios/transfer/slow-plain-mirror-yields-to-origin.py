#!/usr/bin/env python3
"""A mirror without .pkgswarm/ works; a slow response moves to the origin; fallback below 32 KiB/s.

Trigger: the mirror lacks .pkgswarm/, and a download starts while the origin restarts, so no piece hash list arrives.
The mirror then slows to 6 kB/s, and the origin is back and idle.
Expected: a package of 10 MB arrives within 70 s. With --control the mirror has the piece hash lists.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread

PATH = "pool/main/example_1_amd64.deb"


def check_promise():
    mirror = Mirror(bytes_per_second=500_000)
    with start_cluster([mirror.url]) as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, 10_000_000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        mirror.directory, mirror.chunk_size = cluster.archive_directory, 1400
        if not IS_CONTROL:
            mirror.intercept = lambda handler: (
                handler.archive_path.startswith(".pkgswarm/") and handler.send_content(404, b""))
        cluster.origin.kill_process()
        responses = []
        thread = start_thread(lambda: responses.append(PipelinedClient(peer.http_address, [PATH]).read_response()))
        wait_until(lambda: peer.get_status()["bytes_from_mirrors"] > 500_000, "the mirror delivers")
        mirror.bytes_per_second = 6000
        cluster.origin.start_process(timeout_s=15)
        start_time = time.monotonic()
        thread.join(70)
        status = peer.get_status()
        return responses == [(200, content)], (
            f"{time.monotonic() - start_time:.0f} s after the origin's start: "
            f"remaining_bytes={status['remaining_bytes']} bytes_from_origin={status['bytes_from_origin']}")


run_check(check_promise)
