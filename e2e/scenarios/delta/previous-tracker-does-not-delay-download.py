#!/usr/bin/env python3
"""An awaited download does not wait for a late delta's result that a tracker of release 0.2.1 never sends.

Trigger: the trackers run release 0.2.1, and the deltas of 6 packages are pending. A client requests 5 of them, one
after the other. Expected: the fastest request ends before the peer's timeout of 0.5 s for the tracker's answer,
and a prefetch of a sixth package ends within 60 s, which is half of its limit.
The control has current trackers.
"""
from lib import IS_CONTROL

import os
import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.delta import pause_workers, publish_packages
from lib.package import build_versions, install_packages

ANSWER_TIMEOUT_S = 0.5


def check_promise():
    with start_cluster(binary_path=None if IS_CONTROL else os.environ["PKGSWARM_0_2_1_BINARY"]) as cluster:
        cluster.origin.stop_process()
        cluster.origin.binary_path = cluster.binary_path = cluster.tested_binary_path
        cluster.origin.start_process()
        old_packages, new_packages = (build_versions(cluster.directory, version, [(name, 1_000_000, 1000) for name in "abcdef"]) for version in "12")
        publish_packages(cluster, old_packages)
        peer = cluster.start_peer("--deltas", "always", "--dpkg-status", install_packages(cluster.directory / "root", old_packages))
        durations_s = []
        with pause_workers(cluster.origin):
            result = publish_packages(cluster, new_packages)
            assert result["pending_delta_count"] == len(new_packages), result
            peer.wait_for_generation(result["generation"])
            for package in new_packages[:-1]:
                start_time = time.monotonic()
                peer.fetch_file(package.archive_path)
                durations_s.append(time.monotonic() - start_time)
            if not IS_CONTROL:
                status_path = install_packages(cluster.directory / "prefetch-root", old_packages[-1:])
                peer = cluster.start_peer("--prefetch", "installed", "--dpkg-status", status_path)
                if not try_wait_until(lambda: peer.list_files().get(new_packages[-1].archive_path, {}).get("complete"), 60):
                    return False, "the prefetch waits for the delta"
        return min(durations_s) < ANSWER_TIMEOUT_S, f"fastest request: expected under {ANSWER_TIMEOUT_S} s, actual {min(durations_s):.2f} s"


run_check(check_promise)
