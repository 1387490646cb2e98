#!/usr/bin/env python3
"""E9: a slow response moves to the next mirror.

Trigger: the origin is stopped, and three mirrors have a package of 3 MB but no piece hash lists. The first one that the peer
asks sends 4 kB/s, and closes its connection once the second, at 12 kB/s, has begun the hedged transfer. The third is fast.
Expected: the file arrives within 40 s. In the control, the second mirror is fast.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread

PATH = "pool/main/example_1_amd64.deb"
FILE_SIZE, MAX_DURATION_S = 3_000_000, 40
SLOW_RATES = [4000] if IS_CONTROL else [4000, 12_000]


def check_promise():
    mirrors, requested_mirrors, content = [Mirror() for _ in range(3)], [], generate_content(PATH, FILE_SIZE)

    def intercept_request(handler):
        if handler.archive_path != PATH:
            handler.send_content(404, b"")
            return True
        if handler.command != "GET" or "Range" in handler.headers:
            return False
        if handler.server not in requested_mirrors:
            requested_mirrors.append(handler.server)
        index = requested_mirrors.index(handler.server)
        if index >= len(SLOW_RATES):
            return False
        handler.send_response(200)
        handler.send_header("Content-Length", str(FILE_SIZE))
        handler.end_headers()
        handler.close_connection = True
        for offset in range(0, FILE_SIZE, 1000):
            must_close = index == 0 and len(requested_mirrors) > 1
            time.sleep(1000 / SLOW_RATES[index])
            handler.wfile.write(content[offset:offset + 1000])
            if must_close:
                break
        return True

    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        for mirror in mirrors:
            mirror.directory, mirror.intercept = cluster.archive_directory, intercept_request
        cluster.write_file(PATH, content)
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()

        start_time, client, responses = time.monotonic(), PipelinedClient(peer.http_address, [PATH], 2 * MAX_DURATION_S), []
        start_thread(lambda: responses.append(client.read_response())).join(MAX_DURATION_S)
        has_arrived = responses == [(200, content)]
        return has_arrived, (f"arrived: {has_arrived}, after {time.monotonic() - start_time:.1f} s; "
                             f"{len(requested_mirrors)} of 3 mirrors got a request")


run_check(check_promise)
