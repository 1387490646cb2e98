#!/usr/bin/env python3
"""P3, STO3, STO8: the packages of a retained generation whose release file was served are not deleted.

Trigger: a client makes the peer's first request for the Release of a second suite, which a proxy before the origin delays. Meanwhile a
publish retires a package of that suite, and another client gets the first suite's Release of the new generation. The first client
then gets the earlier Release, and downloads the package that it lists. The operator runs `clean`, and the origin stops.
Expected: the package gets 200. In the control, the first request ends before the publish.
"""
from lib import IS_CONTROL

import concurrent.futures
import email.utils
import threading

from lib.archive import compute_hash, write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.replica import create_proxy_handler

SLOW_PATH, PACKAGE_PATH = "dists/updates/Release", "pool/fix_1_all.deb"


def publish_version(cluster, version):
    (cluster.archive_directory / PACKAGE_PATH).unlink(missing_ok=True)
    for suite, name in (("stable", "hello"), ("updates", "fix")):
        write_suite(cluster.archive_directory, [(name, str(version), 5000)], suite, email.utils.formatdate(cluster.release_time + version, usegmt=True))
    return cluster.publish_once()["generation"]


def check_promise():
    with start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        forward_request, is_requested, is_released = create_proxy_handler(cluster.origin), threading.Event(), threading.Event()
        slow_paths = []

        def delay_release(handler):
            if handler.archive_path.endswith(tuple(slow_paths)):
                is_requested.set()
                is_released.wait()
            return forward_request(handler)

        cluster.change_roster("set-origin", Mirror(intercept=delay_release).url)
        cluster.publish_suite([("hello", "0", 5000)])
        peer = cluster.start_peer()
        peer.wait_for_generation(cluster.first_generation)
        peer.fetch_file("dists/stable/Release")
        peer.wait_for_generation(publish_version(cluster, 1))
        release = (cluster.archive_directory / SLOW_PATH).read_bytes()
        slow_paths += [SLOW_PATH, compute_hash(release)[4:]]
        response = executor.submit(peer.fetch_file, SLOW_PATH)
        assert is_requested.wait(20)
        if IS_CONTROL:
            is_released.set()
            response.result()
        slow_paths.remove(SLOW_PATH)
        try:
            peer.wait_for_generation(publish_version(cluster, 2))
            peer.fetch_file("dists/stable/Release")
        finally:
            is_released.set()
        assert response.result() == release
        peer.fetch_file(PACKAGE_PATH)
        peer.run_command("clean")
        cluster.origin.kill_process()
        status, _ = peer.request_path(PACKAGE_PATH)
        return status == 200, f"status of the complete package: expected 200, actual {status}"


run_check(check_promise)
