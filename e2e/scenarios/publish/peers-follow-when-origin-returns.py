#!/usr/bin/env python3
"""Peers wait for an origin that stopped after an acknowledgement, and follow once it returns.

Trigger: the origin is killed after the acknowledgement, before three paused peers have fetched anything. It starts again
30 s later, without the archive directory. Control: the origin keeps running.
Expected: no peer confirms the previous Release meanwhile. Then each switches without a request, and serves the package.
"""
# slow

from lib import IS_CONTROL

import shutil
import signal
import time

from lib.archive import write_suite
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster

RELEASE_PATH, PACKAGE_PATH = "dists/stable/Release", "pool/hello_1.1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 50_000)])
        generation, peers = cluster.publish_once()["generation"], [cluster.spawn_peer() for _ in range(3)]
        for peer in peers:
            peer.wait_for_generation(generation)
            peer.fetch_file(RELEASE_PATH)
            peer.pause_process()
        write_suite(cluster.archive_directory, [("hello", "1.1", 50_000)])
        generation = cluster.publish_once()["generation"]
        expected = {path: (200, (cluster.archive_directory / path).read_bytes()) for path in (RELEASE_PATH, PACKAGE_PATH)}
        if not IS_CONTROL:
            cluster.origin.kill_process()
        shutil.rmtree(cluster.archive_directory)
        for peer in peers:
            peer.process.send_signal(signal.SIGCONT)
        return_time = time.monotonic() + (0 if IS_CONTROL else 30)
        response = peers[0].fetch_response(RELEASE_PATH, 120)
        is_right = response[0] == 503 or response == expected[RELEASE_PATH]
        time.sleep(max(0, return_time - time.monotonic()))
        if not IS_CONTROL:
            cluster.origin.restart_process()
        start_time = time.monotonic()
        has_followed = try_wait_until(lambda: all(peer.get_status()["generation"] == generation for peer in peers), 120)
        duration_s = time.monotonic() - start_time
        is_served = all(peer.fetch_response(path, timeout_s=60) == expected[path] for peer in peers for path in expected)
        return is_right and has_followed and is_served, (
            f"Release got {response[0]} meanwhile; all peers followed: {has_followed}, after {duration_s:.0f} s; "
            f"they serve the new files: {is_served}")


run_check(check_promise)
