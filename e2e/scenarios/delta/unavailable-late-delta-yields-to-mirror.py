#!/usr/bin/env python3
"""P7: a client does not wait long for a late delta that only a stopped origin has.

Trigger: the origin hangs after it has published a late delta. The mirror has the package, and the link is slow enough for a rebuild.
Expected: the mirror gets its request within 10 s; a delta that mirrors should have gets 15 s. In the control the origin keeps running.
"""
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.delta import pause_workers, publish_packages, wait_for_builds
from lib.package import build_versions, install_packages

SPECIFICATIONS = [("example", 1_000_000, 30_000), ("link-sample", 2_000_000, 1_999_000)]


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        old_packages, new_packages = (build_versions(cluster.directory, version, SPECIFICATIONS) for version in "12")
        publish_packages(cluster, old_packages)
        with pause_workers(cluster.origin):
            generation = publish_packages(cluster, new_packages)["generation"]
        wait_for_builds(cluster.origin)
        cluster.synchronize_mirror()
        peer = cluster.start_peer("--dpkg-status", install_packages(cluster.directory / "root", old_packages), "--max-download-rate", "8Mbit/s")
        peer.wait_for_generation(generation)
        peer.fetch_file(new_packages[1].archive_path)
        if not IS_CONTROL:
            cluster.origin.pause_process()
        start_time = time.monotonic()
        assert peer.fetch_file(new_packages[0].archive_path) == new_packages[0].file_path.read_bytes()
        delay_s = min((request.arrival_time - start_time for request in cluster.mirror.requests
                       if request.path == new_packages[0].archive_path and request.arrival_time > start_time), default=0)
        return delay_s < 10, f"the mirror got the request after {delay_s:.1f} s"


run_check(check_promise)
