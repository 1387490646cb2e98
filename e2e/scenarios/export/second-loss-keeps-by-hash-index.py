#!/usr/bin/env python3
"""A replica links a lost store back from its export, and a lost export from its store, with the retired by-hash indexes.

Trigger: the state directory is restored from a backup that is on hold, and a publish replaces the exported indexes before
`unhold`, so that the catalog skips the export's generation. Before the next publish, the replica loses its store,
or with --tree its export. Every server runs.
Expected: the export has the by-hash indexes of the previous generation. The control omits the restore.
"""
# variants: --tree
import shutil
import sys

from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import create_cluster


def list_by_hash_paths(replica):
    return set(replica.export_directory.glob("dists/**/by-hash/SHA256/*"))


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        generation = cluster.publish_suite([("hello", "1", 50_000)])
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", generation, 60)
        first_paths = list_by_hash_paths(replica)
        replica.run_command("hold")
        replica.stop_process()
        backup_directory = replica.create_backup("backup")
        replica.start_process().run_command("unhold")
        replica.wait_for_status("exported_generation", cluster.publish_suite([("hello", "2", 50_000)]), 60)
        expected_paths = list_by_hash_paths(replica) - first_paths
        replica.run_command("hold")
        replica.stop_process()
        if not IS_CONTROL:
            replica.restore_backup(backup_directory)
        generation = cluster.publish_suite([("hello", "3", 50_000)])
        replica.start_process().wait_for_status("latest_generation", generation, 60)
        replica.run_command("unhold")
        replica.wait_for_status("exported_generation", generation, 60)
        assert expected_paths and expected_paths <= list_by_hash_paths(replica), expected_paths

        replica.stop_process()
        shutil.rmtree(replica.export_directory if "--tree" in sys.argv else replica.state_directory / "store")
        replica.start_process().wait_for_status("exported_generation", generation, 60)
        missing_count = len(expected_paths - list_by_hash_paths(replica))
        return missing_count == 0, f"the export lacks {missing_count} of the previous generation's {len(expected_paths)} by-hash indexes"


run_check(check_promise)
