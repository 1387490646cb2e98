#!/usr/bin/env python3
"""Each exported generation has every package.

Trigger: the operator moves the exported pool to another directory of the file system, and leaves a symbolic link.
Three publishes follow. Expected: each export has every package. In the control, the pool is not moved.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        exporter = cluster.start_exporter()
        pool_directory = exporter.export_directory / "pool"
        for version in range(1, 6):
            exporter.wait_for_export(cluster.publish_suite([("constant", "1", 1000), ("tool", str(version), 1000)]))
            missing_names = [name for name in ("constant_1_all.deb", f"tool_{version}_all.deb") if not (pool_directory / name).exists()]
            if missing_names:
                break
            if version == 2 and not IS_CONTROL:
                pool_directory.symlink_to(pool_directory.rename(cluster.directory / "moved-pool"))
        return not missing_names, f"missing from the export of publish {version}: {missing_names}"


run_check(check_promise)
