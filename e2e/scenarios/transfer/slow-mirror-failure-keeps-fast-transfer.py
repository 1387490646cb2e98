#!/usr/bin/env python3
"""E9: a slow response moves to the next mirror.

Trigger: the origin is stopped, and two mirrors have a package of 3 MB but no piece hash lists. The one that the peer
asks first sends 4 kB/s, and closes its connection when the other, at 200 kB/s, has sent 80% of the file.
Expected: the transfer from the healthy mirror continues, so that mirror sends the file once.
In the control, the slow mirror keeps its connection open.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror

PATH = "pool/main/example_1_amd64.deb"
FILE_SIZE = 3_000_000


def check_promise():
    mirrors, slow_mirrors, content = [Mirror(bytes_per_second=200_000), Mirror(bytes_per_second=200_000)], [], generate_content(PATH, FILE_SIZE)

    def count_healthy_bytes():
        return sum(mirror.sent_bytes for mirror in mirrors if mirror not in slow_mirrors)

    def intercept_request(handler):
        if handler.archive_path != PATH:
            handler.send_content(404, b"")
            return True
        if slow_mirrors or handler.command != "GET" or "Range" in handler.headers:
            return False
        slow_mirrors.append(handler.server)
        handler.send_response(200)
        handler.send_header("Content-Length", str(FILE_SIZE))
        handler.end_headers()
        handler.server.bytes_per_second, handler.close_connection = 4000, True
        for offset in range(0, FILE_SIZE, 1000):
            if not IS_CONTROL and count_healthy_bytes() > 0.8 * FILE_SIZE:
                break
            handler.server.wait_for_rate_limit(1000)
            handler.wfile.write(content[offset:offset + 1000])
        return True

    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        for mirror in mirrors:
            mirror.directory, mirror.intercept = cluster.archive_directory, intercept_request
        cluster.write_file(PATH, content)
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()

        start_time = time.monotonic()
        has_arrived = PipelinedClient(peer.http_address, [PATH], 55).read_response() == (200, content)
        return has_arrived and count_healthy_bytes() < 1.25 * FILE_SIZE, (
            f"the healthy mirror sent {count_healthy_bytes()} bytes for a file of {FILE_SIZE}; "
            f"arrived: {has_arrived}, after {time.monotonic() - start_time:.1f} s")


run_check(check_promise)
