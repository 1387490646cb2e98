#!/usr/bin/env python3
"""`publish --explain-deltas` names each of the newest packages that has no delta, and the reason.

Trigger: a publish has a new, a tiny, a rewritten and a slightly changed package. A dry run of the unchanged archive follows.
Expected: both name the first three, each with its own reason. In the control only the last package changes.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.delta import publish_packages, start_mirrored_cluster
from lib.package import build_versions, write_archive

SPECIFICATIONS = [("changed", 100_000, 1000), ("tiny", 1000, 10), ("rewritten", 100_000, 99_000), ("new", 100_000, 1000)]
EXPECTED_REASONS = {"tiny": "less than 8192 bytes", "rewritten": "must save 15%", "new": "no lower version"}


def check_promise():
    with start_mirrored_cluster() as (cluster, _):
        publish_packages(cluster, build_versions(cluster.directory, "1", SPECIFICATIONS[:3]))
        packages = build_versions(cluster.directory, "2", SPECIFICATIONS[:1] if IS_CONTROL else SPECIFICATIONS)
        write_archive(cluster.archive_directory, packages)
        expected = {package.archive_path: EXPECTED_REASONS[package.name] for package in packages[1:]}
        actual = cluster.publish_once("--explain-deltas", timeout_s=600).get("packages_without_delta", {})
        output = cluster.origin.run_command("publish", "--dry-run", "--explain-deltas", cluster.archive_directory)
        return (actual.keys() == expected.keys() and all(reason in actual[path] for path, reason in expected.items()) and
                output.splitlines()[1:] == [f"No delta for {path}: {reason}" for path, reason in sorted(actual.items())]), repr(output)


run_check(check_promise)
