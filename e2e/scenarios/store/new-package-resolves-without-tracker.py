#!/usr/bin/env python3
"""A path gets 404 only if a source has confirmed that the generation without it is the newest.

Trigger: the peer reaches no tracker, and a client requests a package between its publish and the peer's next poll.
Expected: 200 for that package, and 404 for two paths that do not exist.
With --no-server, the origin and the mirror fail after the publish. Expected: 503 for all three.
The control's peer reaches the trackers.
"""
# variants: --no-server

from lib import IS_CONTROL

import signal
import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror

NEW_PATH = "pool/main/example_2_amd64.deb"


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        mirror.directory = cluster.archive_directory
        cluster.write_file("trace", b"1")
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer("--poll-interval", "1h")
        peer.wait_for_generation(generation)
        peer.fetch_file("trace")
        if not IS_CONTROL:
            # The restart ends the peer's connections, so that no tracker pushes the next head.
            peer.pause_process()
            for server in (*cluster.trackers, cluster.origin):
                server.restart_process()
        content = cluster.write_file(NEW_PATH, generate_content(NEW_PATH, 20_000))
        cluster.publish_archive()
        expected_codes = [200, 404, 404]
        if not IS_CONTROL:
            for tracker in cluster.trackers:
                tracker.kill_process()
            if "--no-server" in sys.argv:
                cluster.origin.kill_process()
                mirror.intercept = lambda handler: handler.send_content(500, b"")
                expected_codes = [503] * 3
            peer.process.send_signal(signal.SIGCONT)
        responses = [PipelinedClient(peer.http_address, [path]).read_response()
                     for path in (NEW_PATH, "pool/main/absent_1_amd64.deb", "absent")]
        status_codes = [status_code for status_code, _ in responses]
        has_expected_body = status_codes[0] != 200 or responses[0][1] == content
        return status_codes == expected_codes and has_expected_body, f"status codes: expected {expected_codes}, actual {status_codes}"


run_check(check_promise)
