#!/usr/bin/env python3
"""A machine that lags gets one direct delta, and one that has two sibling packages downloads their common change once.

Trigger: two packages with nearly the same content get two new versions, each of which replaces the same 20% again. The deltas are prepared.
Expected: a machine with the first version of both downloads that 20% once, not four times. One that has only the second package
downloads it once too. In the control there is one new version of one package.
"""
# variants: --late
from lib import IS_CONTROL

import concurrent.futures

from lib.archive import generate_content
from lib.check import run_check
from lib.delta import publish_packages, start_mirrored_cluster
from lib.package import build_package, install_packages

CHANGED_SIZE = 300_000
NAMES = ["libweb-6.0"] if IS_CONTROL else ["libweb-6.0", "libweb2-4.1"]


def check_promise():
    with start_mirrored_cluster() as (cluster, _), concurrent.futures.ThreadPoolExecutor() as executor:
        history = [[build_package(cluster.directory, name, version, {
            f"usr/lib/{name}.so": generate_content("common", 4 * CHANGED_SIZE) + generate_content(version, CHANGED_SIZE)})
            for name in NAMES] for version in ("12" if IS_CONTROL else "123")]
        for packages in history:
            if packages is not history[0]:
                cluster.origin.run_command("prepare-deltas", *(package.file_path for package in packages), timeout_s=600)
            generation = publish_packages(cluster, packages)["generation"]
        byte_counts = []
        for first_index in range(len(NAMES)):
            status_path = install_packages(cluster.directory / f"root{first_index}", history[0][first_index:])
            peer = cluster.start_peer("--deltas", "always", "--dpkg-status", status_path)
            peer.wait_for_generation(generation)
            packages = history[-1][first_index:]
            contents = executor.map(lambda package: peer.fetch_file(package.archive_path), packages)
            assert list(contents) == [package.file_path.read_bytes() for package in packages]
            byte_counts.append(peer.count_downloaded_bytes())
        return max(byte_counts) < 1.5 * CHANGED_SIZE, f"downloaded bytes: expected about {CHANGED_SIZE} each, actual {byte_counts}"


run_check(check_promise)
