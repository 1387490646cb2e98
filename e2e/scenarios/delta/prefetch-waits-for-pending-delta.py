#!/usr/bin/env python3
"""A prefetch, for which nobody waits, uses a delta that the origin is still building.

Trigger: the build of a delta outlasts --delta-timeout by 5 s, while a peer with the previous version is online.
Expected: the peer downloads less than half of the package. In the control, the publish waits for the delta.
"""
from lib import IS_CONTROL

import contextlib
import time

from lib.check import run_check, wait_until
from lib.delta import BUILD_TIMEOUT_S, pause_workers, publish_packages, restart_origin, start_mirrored_cluster
from lib.package import build_version, install_packages

PACKAGE_SIZE, BUILD_DELAY_S = 8_000_000, 5


def check_promise():
    with start_mirrored_cluster() as (cluster, _):
        if not IS_CONTROL:
            restart_origin(cluster, "--delta-timeout", "100ms")
        old_package, new_package = (build_version(cluster.directory, "browser", version, PACKAGE_SIZE, 1000) for version in "12")
        generation = publish_packages(cluster, [old_package])["generation"]
        peer = cluster.start_peer("--prefetch", "installed", "--dpkg-status", install_packages(cluster.directory / "root", [old_package]))
        peer.wait_for_generation(generation)
        with contextlib.nullcontext() if IS_CONTROL else pause_workers(cluster.origin):
            publish_packages(cluster, [new_package])
            time.sleep(BUILD_DELAY_S)
        wait_until(lambda: peer.list_files().get(new_package.archive_path, {}).get("complete"), "prefetch complete", BUILD_TIMEOUT_S)
        byte_count = peer.count_downloaded_bytes()
        return byte_count < PACKAGE_SIZE // 2, f"downloaded bytes: expected below {PACKAGE_SIZE // 2}, actual {byte_count}"


run_check(check_promise)
