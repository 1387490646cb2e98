#!/usr/bin/env python3
"""An origin whose catalog.db is replaced with an old one, or deleted, reports no expired file as lost.

Trigger: hello 1 is replaced, and 35 publishes that only renew the Release file end its retention. The origin restarts with
the catalog.db of the first publish, or with --deleted without one, and publishes.
Expected: the publish has no warning, and `lost_file_count` is 0. The control keeps catalog.db.
"""
# variants: --deleted
from lib import IS_CONTROL

import sys

from lib.archive import MultiArchitectureArchive
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.replica import list_unstored_paths


def check_promise():
    with start_cluster() as cluster:
        origin, archive = cluster.origin, MultiArchitectureArchive(cluster.archive_directory, ["amd64"])
        catalog_path, path = origin.state_directory / "catalog.db", archive.add_package("hello", 1)
        expired_files = {path: (cluster.archive_directory / path).read_bytes()}
        cluster.publish_changes(archive)
        origin.stop_process()
        old_catalog = catalog_path.read_bytes()
        origin.start_process()
        archive.remove_package(path)
        archive.add_package("hello", 2)
        for _ in range(36):
            cluster.publish_changes(archive)
        wait_until(lambda: list_unstored_paths(origin, expired_files), "the origin has collected hello 1", 60)
        origin.stop_process()
        if not IS_CONTROL:
            catalog_path.unlink() if "--deleted" in sys.argv else catalog_path.write_bytes(old_catalog)
        origin.start_process()
        warnings = cluster.publish_once().get("warnings")
        has_no_loss = try_wait_until(lambda: not (status := origin.get_status())["restoring"] and status["lost_file_count"] == 0, 60, 1)
        return has_no_loss and not warnings, f"lost_files={origin.get_status().get('lost_files')}, warnings={warnings}"


run_check(check_promise)
