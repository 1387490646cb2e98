#!/usr/bin/env python3
"""E9, E10: a slow transfer is abandoned only for a mirror that is faster.

Trigger: the origin is stopped, and three mirrors have no piece hash lists. The first one that the peer asks sends 4 kB/s,
and fails once the second, at 13 kB/s, has sent 10% of the hedged transfer. The third lacks the package.
Expected: the second mirror sends the package once. In the control, the first mirror does not fail.
"""

from lib import IS_CONTROL

import threading
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread

PATH = "pool/main/example_1_amd64.deb"
FILE_SIZE, TIMEOUT_S, RATES = 400_000, 90, [4000, 13_000]


def check_promise():
    mirrors, requested_mirrors, content = [Mirror() for _ in range(3)], [], generate_content(PATH, FILE_SIZE)
    primary_failure, sent_sizes = threading.Event(), []

    def intercept_request(handler):
        if handler.archive_path == PATH and handler.server not in requested_mirrors:
            if handler.command != "GET" or "Range" in handler.headers:
                if len(requested_mirrors) < len(RATES):
                    return False
            requested_mirrors.append(handler.server)
        index = requested_mirrors.index(handler.server) if handler.archive_path == PATH else len(RATES)
        if index == len(RATES) or index == 0 and primary_failure.is_set():
            handler.send_content(404 if index else 500, b"")
            return True
        if handler.command != "GET" or "Range" in handler.headers:
            return False
        handler.send_response(200)
        handler.send_header("Content-Length", str(FILE_SIZE))
        handler.end_headers()
        handler.close_connection = True
        transfer_index = len(sent_sizes)
        if index == 1:
            sent_sizes.append(0)
        for offset in range(0, FILE_SIZE, 1000):
            time.sleep(1000 / RATES[index])
            handler.wfile.write(content[offset:offset + 1000])
            if index == 1:
                sent_sizes[transfer_index] += 1000
                if offset > 0.1 * FILE_SIZE and not IS_CONTROL:
                    primary_failure.set()
            elif primary_failure.is_set():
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

        start_time, client, responses = time.monotonic(), PipelinedClient(peer.http_address, [PATH], 2 * TIMEOUT_S), []
        start_thread(lambda: responses.append(client.read_response())).join(TIMEOUT_S)
        has_arrived = responses == [(200, content)]
        return has_arrived and len(sent_sizes) == 1, (
            f"status {[status_code for status_code, _ in responses]}, arrived: {has_arrived}, "
            f"after {time.monotonic() - start_time:.1f} s; the second mirror sent {sent_sizes} bytes")


run_check(check_promise)
