#!/usr/bin/env python3
"""Deltas cost at most 5% more time than `--deltas off`.

Trigger: dpkg lists 30 packages as installed, but their files are missing. The mirror sends 40 Mbit/s. The peer
downloads deltas that it cannot apply, and then the packages. Expected: it receives at most 5% more than the
packages' size, which on this link is the same limit. With --control the files are present.
"""
# variants: --late

from lib import IS_CONTROL

import shutil

from lib.check import run_check
from lib.cluster import start_cluster
from lib.delta import publish_packages, restart_origin
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.package import build_versions, install_packages

SPECIFICATIONS = [(f"package{index}", 1_000_000, 300_000) for index in range(30)]


def check():
    mirror = Mirror(bytes_per_second=5_000_000)
    with start_cluster([mirror.url]) as cluster:
        mirror.directory = cluster.archive_directory
        restart_origin(cluster, "--delta-threads", "4")
        old_packages, new_packages = (build_versions(cluster.directory, version, SPECIFICATIONS) for version in "12")
        publish_packages(cluster, old_packages)
        result = publish_packages(cluster, new_packages)
        assert result["delta_count"] == len(new_packages), result
        status_path = install_packages(cluster.directory / "root", old_packages)
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "root/usr")
        peer = cluster.spawn_peer("--dpkg-status", status_path)
        peer.wait_for_generation(result["generation"])
        initial_bytes = mirror.sent_bytes
        client = PipelinedClient(peer.http_address, [package.archive_path for package in new_packages])
        assert all(client.read_response() == (200, package.file_path.read_bytes()) for package in new_packages)
        percentage = 100 * (mirror.sent_bytes - initial_bytes) / sum(package.size for package in new_packages)
        return percentage <= 105, f"received bytes: expected at most 105% of the packages, actual {percentage:.0f}%"


run_check(check)
