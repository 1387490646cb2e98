#!/usr/bin/env python3
"""With --deltas always, a missing delta causes a download after at most 75 s.

Trigger: the origin is down, and the mirror has 9 packages without their deltas of 4.3 MB. A client pipelines its requests.
Expected: the mirror is asked for every package within 75 s; one download times out after 20 s. In the control it has the deltas.
"""
# slow

from lib import IS_CONTROL

import concurrent.futures
import shutil
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.delta import publish_packages, restart_origin, start_mirrored_cluster
from lib.httpclient import PipelinedClient
from lib.package import build_package, install_packages

PACKAGE_COUNT, TIMEOUT_S = 9, 75


def build_packages(directory, version, variable_size):
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        return list(executor.map(lambda index: build_package(directory, f"package{index}", version, {
            f"usr/lib/{index}/constant": generate_content(index, 1_000_000),
            f"usr/lib/{index}/variable": generate_content((index, version), variable_size)}, ("-Zxz", "-z0")), range(PACKAGE_COUNT)))


def check_download():
    with start_mirrored_cluster() as (cluster, mirror):
        restart_origin(cluster, "--delta-threads", "4")
        old_packages, new_packages = build_packages(cluster.directory, "1", 1), build_packages(cluster.directory, "2", 4_300_000)
        publish_packages(cluster, old_packages)
        result = publish_packages(cluster, new_packages)
        assert result["delta_count"] == PACKAGE_COUNT, result
        if not IS_CONTROL:
            shutil.rmtree(cluster.archive_directory / ".pkgswarm/deltas")
        peer = cluster.spawn_peer("--deltas", "always", "--dpkg-status", install_packages(cluster.directory / "root", old_packages))
        peer.wait_for_generation(result["generation"])
        cluster.origin.kill_process()
        paths, start_time = [package.archive_path for package in new_packages], time.monotonic()
        client = PipelinedClient(peer.http_address, paths)
        correct_count = sum(client.read_response() == (200, package.file_path.read_bytes()) for package in new_packages)
        first_request_times = {request.path: request.arrival_time for request in reversed(mirror.requests) if request.path in paths}
        delays_s = sorted(round(request_time - start_time) for request_time in first_request_times.values())
        return (correct_count == PACKAGE_COUNT and max(delays_s, default=0) <= TIMEOUT_S,
                f"{correct_count} of {PACKAGE_COUNT} packages arrived; downloads started after {delays_s} s")


run_check(check_download)
