#!/usr/bin/env python3
"""A client does not wait for a pending delta, and uses it once it is built.

Trigger: a client on a slow link requests a package whose delta the origin builds only after the download has begun.
Expected: the peer receives bytes while the delta is pending, and less than half of the package in all.
In the control, the delta is built before the request.
"""
from lib import IS_CONTROL

import concurrent.futures
import contextlib

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.delta import pause_workers, publish_packages, wait_for_builds
from lib.package import build_version, install_packages

PACKAGE_SIZE, STARTED_BYTE_COUNT = 8_000_000, 100_000


def check_promise():
    with start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        old_package, new_package = (build_version(cluster.directory, "browser", version, PACKAGE_SIZE, 1000) for version in "12")
        publish_packages(cluster, [old_package])
        peer = cluster.start_peer("--dpkg-status", install_packages(cluster.directory / "root", [old_package]), "--max-download-rate", "800kbit/s")
        with contextlib.ExitStack() as pause:
            pause.enter_context(pause_workers(cluster.origin))
            peer.wait_for_generation(publish_packages(cluster, [new_package])["generation"])
            if IS_CONTROL:
                pause.close()
                wait_for_builds(cluster.origin)
            response = executor.submit(peer.fetch_response, new_package.archive_path, 120)
            wait_until(lambda: IS_CONTROL or peer.count_downloaded_bytes() > STARTED_BYTE_COUNT, "download started", 30)
        assert response.result() == (200, new_package.file_path.read_bytes())
        byte_count = peer.count_downloaded_bytes()
        return byte_count < PACKAGE_SIZE // 2, f"downloaded bytes: expected below {PACKAGE_SIZE // 2}, actual {byte_count}"


run_check(check_promise)
