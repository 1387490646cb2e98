#!/usr/bin/env python3
"""A download fails after 20 s if no server that may have the file answers, so that apt uses its own mirror.

Trigger: the origin is stopped. Two mirrors without .pkgswarm/ send the headers of a package, and no body.
Expected: the request is answered after one timeout of 10 s per mirror plus those 20 s. The script allows 45 s.
With --control the mirrors send no headers either.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror

PATH, FILE_SIZE, TIMEOUT_S = "pool/main/example_1_amd64.deb", 300_000, 45


def intercept_request(handler):
    if handler.archive_path != PATH:
        handler.send_content(404, b"")
        return True
    if not IS_CONTROL:
        handler.send_response(200)
        handler.send_header("Content-Length", str(FILE_SIZE))
        handler.end_headers()
    time.sleep(200)
    return True


def check_promise():
    mirrors = [Mirror(), Mirror()]
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        for mirror in mirrors:
            mirror.intercept = intercept_request
        cluster.write_file(PATH, generate_content(PATH, FILE_SIZE))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()

        start_time = time.monotonic()
        status_code, _ = PipelinedClient(peer.http_address, [PATH], 60).read_response()
        duration_s = time.monotonic() - start_time
        return status_code == 503 and duration_s <= TIMEOUT_S, f"status {status_code} after {duration_s:.0f} s"


run_check(check_promise)
