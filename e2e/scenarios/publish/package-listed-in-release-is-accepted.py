#!/usr/bin/env python3
"""A consistent archive, which apt and the previous release accept, is published.

Trigger: the package is beside its index below dists/, and Release lists every file of the suite, as scripts with `find` do.
Control: Release lists only the indexes.
Expected: the first publish succeeds.
"""

from lib import IS_CONTROL

import hashlib
import os

from lib.apt import AptRoot
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror

RELATIVE_PATH = "main/binary-amd64/hello_1.0_all.deb"


def publish_suite(binary_variable):
    with start_cluster(tracker_count=1, binary_path=os.environ[binary_variable]) as cluster:
        suite_directory = cluster.archive_directory / "dists/stable"
        write_suite(cluster.archive_directory, [("hello", "1.0", 30_000_000, f"dists/stable/{RELATIVE_PATH}")])
        if not IS_CONTROL:
            content = (suite_directory / RELATIVE_PATH).read_bytes()
            with open(suite_directory / "Release", "a") as release:
                release.write(f" {hashlib.sha256(content).hexdigest()} {len(content)} {RELATIVE_PATH}\n")
        root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {Mirror(cluster.archive_directory).url} stable main\n")
        assert root.update_lists().returncode == 0 and root.get_candidate("hello") == "1.0", "apt refused the suite"
        return cluster.try_publish()


def check_promise():
    assert publish_suite("PKGSWARM_RELEASED_BINARY").returncode == 0, "the previous release refused the suite"
    result = publish_suite("PKGSWARM_BINARY")
    return result.returncode == 0, f"publish exited {result.returncode}: {' '.join(result.stderr.split())[-300:]}"


run_check(check_promise)
