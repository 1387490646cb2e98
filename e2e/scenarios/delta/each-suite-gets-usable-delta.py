#!/usr/bin/env python3
"""docs/guides/deltas.md: a machine rebuilds a new package from the version that it has, and `publish` reports that saving.

Trigger: the archive has one build of a package for each of four suites, with versions such as 1.0-1~deb12. The builds share
no binary code. One publish replaces 1.0 with 1.1 in every suite, which changes 2% of each build.
Expected: the machine of each suite downloads under half of its package. The control has one suite.
With --same-version there are two suites, whose builds have the same file name in different directories.
With --restart, the origin restarts between the publishes.
"""
# variants: --same-version --restart --late
from lib import IS_CONTROL

import email.utils
import hashlib
import shutil
import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.delta import publish_with_deltas, start_mirrored_cluster
from lib.package import build_package, install_packages

HAS_SAME_VERSION = "--same-version" in sys.argv
SUITES = ["deb13"] if IS_CONTROL else ["deb12", "deb13"] if HAS_SAME_VERSION else ["deb11", "deb12", "deb13", "deb14"]


def build_suite_package(cluster, suite, version):
    (cluster.directory / suite).mkdir(exist_ok=True)
    package = build_package(cluster.directory / suite, "tool", f"{version}-1" if HAS_SAME_VERSION else f"{version}-1~{suite}", {
        "usr/lib/tool/library": generate_content(suite, 980_000), "usr/lib/tool/changed": generate_content((suite, version), 20_000)})
    package.archive_path = f"pool/{suite}/{package.file_path.name}"
    return package


def publish_version(cluster, version):
    """Publishes one package in each suite. Returns the packages by suite, and the JSON result."""
    shutil.rmtree(cluster.archive_directory / "pool", ignore_errors=True)
    packages = {suite: build_suite_package(cluster, suite, version) for suite in SUITES}
    for suite, package in packages.items():
        cluster.write_file(package.archive_path, package.file_path.read_bytes())
        index = cluster.write_file(f"dists/{suite}/main/binary-amd64/Packages", (
            f"{package.format_fields()}Filename: {package.archive_path}\nSize: {package.size}\nSHA256: {package.sha256}\n\n").encode())
        cluster.write_file(f"dists/{suite}/Release", (
            f"Suite: {suite}\nCodename: {suite}\nDate: {email.utils.formatdate(usegmt=True)}\nArchitectures: amd64\nComponents: main\n"
            f"SHA256:\n {hashlib.sha256(index).hexdigest()} {len(index)} main/binary-amd64/Packages\n").encode())
    return packages, publish_with_deltas(cluster)


def check_promise():
    with start_mirrored_cluster() as (cluster, _):
        old_packages, _ = publish_version(cluster, "1.0")
        if "--restart" in sys.argv:
            cluster.origin.stop_process()
            cluster.origin.start_process()
        new_packages, result = publish_version(cluster, "1.1")
        percent_by_suite = {}
        for suite, package in new_packages.items():
            status_path = install_packages(cluster.directory / f"root-{suite}", [old_packages[suite]])
            peer = cluster.start_peer("--deltas", "always", "--prefetch", "off", "--dpkg-status", status_path)
            peer.wait_for_generation(result["generation"])
            assert peer.request_path(package.archive_path) == (200, package.sha256)
            percent_by_suite[suite] = round(100 * peer.count_downloaded_bytes() / package.size)
            peer.stop_process()
        status = cluster.origin.get_status()
        return max(percent_by_suite.values()) < 50, (
            f"downloaded percent of the package by suite: expected under 50, actual {percent_by_suite}; "
            f"the origin reports delta_total = {status['delta_total']}, bytes_saved_with_deltas = {status['bytes_saved_with_deltas']}")


run_check(check_promise)
