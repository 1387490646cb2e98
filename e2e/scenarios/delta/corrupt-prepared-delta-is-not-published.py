#!/usr/bin/env python3
"""A published delta rebuilds its package, also if prepare-deltas built it earlier.

Trigger: two bytes of the prepared delta rot in the origin's state directory before the publish.
Expected: the origin publishes the intact delta, at once or in a later generation. In the control nothing rots.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until, wait_until
from lib.delta import BUILD_TIMEOUT_S, publish_packages, read_exported_delta, start_mirrored_cluster
from lib.package import build_version


def check_promise():
    with start_mirrored_cluster() as (cluster, _):
        old_package, new_package = (build_version(cluster.directory, "example", version, 300_000, 20_000) for version in "12")
        publish_packages(cluster, [old_package])
        cluster.origin.run_command("prepare-deltas", new_package.file_path)
        result_path = cluster.origin.state_directory / f"deltas/{new_package.sha256}-{old_package.sha256}"
        expected = result_path.read_bytes()
        if not IS_CONTROL:
            result_path.write_bytes(expected[:10_000] + bytes(byte ^ 1 for byte in expected[10_000:10_002]) + expected[10_002:])
        publish_packages(cluster, [new_package])
        delta_paths = wait_until(lambda: list(cluster.archive_directory.glob(f".pkgswarm/deltas/*-{'[0-9a-f]' * 16}")),
                                 "the archive has a delta", BUILD_TIMEOUT_S)
        # The first segment has the two bytes, and must be intact at once. The others may follow.
        first_segment = delta_paths[0].read_bytes()
        is_intact = len(first_segment) >= 10_002 and expected.startswith(first_segment) and try_wait_until(
            lambda: [read_exported_delta(path) for path in delta_paths] == [expected], 30)
        return bool(is_intact), f"the published delta is intact: {bool(is_intact)}"


run_check(check_promise)
