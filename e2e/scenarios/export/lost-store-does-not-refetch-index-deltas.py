#!/usr/bin/env python3
"""A replica that has lost its store links the valid files back from its export.

Trigger: the store is deleted while the replica is stopped. Its export has index deltas and apt index patches.
With --outage no server answers afterward.
Expected: the export keeps every file, and the replica downloads nothing.
The control keeps the store.
"""
# variants: --outage

from lib import IS_CONTROL

import shutil
import sys

from lib.check import run_check
from lib.site import start_site


def list_exported_files(replica):
    return {path for path in replica.export_directory.rglob("*") if path.is_file()}


def check_promise():
    with start_site() as site:
        replica = site.cluster.spawn_exporter(name="replica")
        unchanged_packages = [(f"package{index}", "1", 100) for index in range(200)]
        for version in "123":
            generation = site.publish_suite([("hello", version, 100), *unchanged_packages], synchronizes_mirror=False)
            replica.wait_for_export(generation)
        replica.stop_process()
        expected_paths = list_exported_files(replica)
        if "--outage" in sys.argv:
            for server in (site.cluster.origin, *site.cluster.trackers):
                server.kill_process()
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory / "store")
        replica.spawn_process()
        replica.wait_for_export(generation)
        lost_count, byte_count = len(expected_paths - list_exported_files(replica)), replica.count_downloaded_bytes()
        return lost_count == byte_count == 0, (
            f"the export lost {lost_count} files, and the replica downloaded {byte_count} bytes")


run_check(check_promise)
