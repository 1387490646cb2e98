#!/usr/bin/env python3
"""A slow response moves to the next mirror, also if the mirrors lack .pkgswarm/.

Trigger: the origin is stopped. Two mirrors have a package of 6 MB but no piece hash lists. The one that the peer asks
first sends 600 kB at full speed and then 4 kB/s, at which the rest takes 22 minutes. The other is fast.
Expected: the peer asks the other mirror after 10 s. The script allows 35 s.
With --control the slowdown starts after 400 kB.
With --full-store, except in the control, the store has no room for a second copy of the package.
"""
# variants: --full-store

from lib import IS_CONTROL

import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread

PATH = "pool/main/example_1_amd64.deb"
TIMEOUT_S, SLOWDOWN_OFFSET = 35, 400_000 if IS_CONTROL else 600_000
PEER_FLAGS = ["--max-store-size=10MB"] if "--full-store" in sys.argv and not IS_CONTROL else []


def check_promise():
    mirrors, requests, content = [Mirror(), Mirror()], [], generate_content(PATH, 6_000_000)

    def intercept_request(handler):
        if handler.archive_path != PATH:
            handler.send_content(404, b"")
            return True
        requests.append((handler.server, handler.command))
        if handler.server is not requests[0][0] or handler.command != "GET" or "Range" in handler.headers:
            return False
        handler.send_response(200)
        handler.send_header("Content-Length", str(len(content)))
        handler.end_headers()
        handler.wfile.write(content[:SLOWDOWN_OFFSET])
        handler.server.bytes_per_second = 4000
        for offset in range(SLOWDOWN_OFFSET, len(content), 1000):
            handler.server.wait_for_rate_limit(1000)
            handler.wfile.write(content[offset:offset + 1000])
        return True

    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        for mirror in mirrors:
            mirror.directory, mirror.intercept = cluster.archive_directory, intercept_request
        cluster.write_file(PATH, content)
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer(*PEER_FLAGS)
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()

        client, responses = PipelinedClient(peer.http_address, [PATH]), []
        start_thread(lambda: responses.append(client.read_response())).join(TIMEOUT_S)
        has_arrived = responses == [(200, content)]
        fast_requests = [method for mirror, method in requests if mirror is not requests[0][0]]
        return has_arrived, f"arrived within {TIMEOUT_S} s: {has_arrived}; requests to the fast mirror: {fast_requests}"


run_check(check_promise)
