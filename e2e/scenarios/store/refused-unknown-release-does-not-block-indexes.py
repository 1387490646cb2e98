#!/usr/bin/env python3
"""STO12, peer.md "Answers to apt": a suite's indexes are refused only after that suite's release file was.

Trigger: during an outage of the servers, any client requests /InRelease, which the archive does not have. The servers return.
/InRelease then gets 404, and dists/stable/Release gets 200.
Expected: dists/stable/main/binary-amd64/Packages gets 200. The control omits the request during the outage.
"""
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        generation, peer = cluster.publish_suite([("hello", "1", 5000)]), cluster.start_peer()
        peer.wait_for_generation(generation)
        for server in cluster.servers:
            server.kill_process()
        assert IS_CONTROL or peer.request_path("InRelease")[0] == 503
        cluster.start_servers()
        wait_until(lambda: peer.request_path("dists/stable/Release")[0] == 200, "Release is served", 60)
        wait_until(lambda: peer.request_path("InRelease")[0] == 404, "/InRelease is unknown", 60)
        status, _ = peer.request_path("dists/stable/main/binary-amd64/Packages")
        return status == 200, f"status of Packages: expected 200, actual {status}"


run_check(check_promise)
