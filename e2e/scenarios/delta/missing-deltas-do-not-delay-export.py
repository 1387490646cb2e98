#!/usr/bin/env python3
"""The time for which missing deltas delay a replica does not grow with their number.

Trigger: the origin is down, and the mirror has 600 packages without their deltas. A replica starts.
Expected: it exports the generation within 50 s; one download times out after 20 s. In the control the mirror has the deltas.
"""
# slow

from lib import IS_CONTROL

import shutil
import time

from lib.check import run_check
from lib.delta import publish_packages, start_mirrored_cluster
from lib.package import build_package_in_process, build_versions

SPECIFICATIONS = [(f"package{index}", 30_000, 1000) for index in range(600)]


def check_export():
    with start_mirrored_cluster() as (cluster, _):
        for version in "12":
            result = publish_packages(cluster, build_versions(cluster.directory, version, SPECIFICATIONS, build_package_in_process))
        assert result["delta_count"] == len(SPECIFICATIONS), result
        cluster.origin.kill_process()
        if not IS_CONTROL:
            shutil.rmtree(cluster.archive_directory / ".pkgswarm/deltas")
        start_time = time.monotonic()
        cluster.spawn_exporter(name="replica").wait_for_export(result["generation"], 200)
        duration_s = time.monotonic() - start_time
        return duration_s < 50, f"the generation was exported after {duration_s:.0f} s"


run_check(check_export)
