#!/usr/bin/env python3
"""Each new xz package gets its delta; a late one follows its publish.

Trigger: the file system of the origin's deltas is full while it builds a late delta. Space is then freed,
and the operator publishes a further change.
Expected: the delta is published within 20 s. In the control the file system is never full.
"""

from lib import IS_CONTROL

import shutil
import time

from lib.check import run_check, wait_until
from lib.delta import publish_packages, restart_origin, start_mirrored_cluster
from lib.package import build_version
from lib.process import run_command


def check_promise():
    with start_mirrored_cluster() as (cluster, _):
        delta_directory = cluster.origin.state_directory / "deltas"
        run_command("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs", delta_directory)
        try:
            return check_late_delta(cluster, delta_directory / "filler")
        finally:
            run_command("umount", "--lazy", delta_directory)


def check_late_delta(cluster, filler_path):
    restart_origin(cluster, "--delta-timeout", "1ms")
    old_package, new_package = (build_version(cluster.directory, "example", version, 500_000, 20_000) for version in "12")
    publish_packages(cluster, [old_package])
    filler_path.write_bytes(bytes(0 if IS_CONTROL else shutil.disk_usage(filler_path.parent).free))
    start_time = time.monotonic()
    publish_packages(cluster, [new_package])
    time.sleep(2)
    wait_until(lambda: not cluster.origin.get_status()["pending_delta_count"], "no build is pending")
    filler_path.unlink()
    fault_duration_s = 0 if IS_CONTROL else time.monotonic() - start_time

    publish_packages(cluster, [new_package, build_version(cluster.directory, "other", "1", 1000, 10)])
    deadline = time.monotonic() + 20
    while not (status := cluster.origin.get_status())["delta_total"] and time.monotonic() < deadline:
        time.sleep(0.2)
    return status["delta_total"] == 1, (
        f"after a full disk for {fault_duration_s:.0f} s and a further publish: delta_total {status['delta_total']}, "
        f"pending_delta_count {status['pending_delta_count']}, "
        f"{len(cluster.origin.find_log_lines('a package has no delta'))} failed builds")


run_check(check_promise)
