#!/usr/bin/env python3
"""A publish is refused if a live or retained package path has new bytes.

Trigger: an export has removed dists/ and has rebuilt a listed package when a publish runs. The next publish has dists/ again.
Control: no publish runs while dists/ is absent.
Expected: the origin never serves other bytes under the package's path.
"""

from lib import IS_CONTROL

import shutil

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster

PACKAGE_PATH = "pool/hello_1.0_all.deb"


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 100_000)])
        expected = (cluster.archive_directory / PACKAGE_PATH).read_bytes()
        cluster.publish_once()
        (cluster.archive_directory / PACKAGE_PATH).unlink()
        write_suite(cluster.archive_directory, [("hello", "1.0", 100_001)])
        shutil.rmtree(cluster.archive_directory / "dists")
        exit_codes = [] if IS_CONTROL else [cluster.try_publish().returncode]
        write_suite(cluster.archive_directory, [("hello", "1.0", 100_001)])
        exit_codes.append(cluster.try_publish().returncode)
        is_unchanged = cluster.origin.fetch_response(PACKAGE_PATH, timeout_s=60) == (200, expected)
        return is_unchanged, f"publish exit codes: {exit_codes}; {PACKAGE_PATH} has its published bytes: {is_unchanged}"


run_check(check_promise)
