#!/usr/bin/env python3
"""A replica that catches up from its export keeps the retired packages, and commits only a complete generation.

Trigger: the state directory is replaced with an older backup, and the replica is restarted with SIGTERM while it links
the exported files into its store. Every server runs.
Expected: the export keeps all its packages. The control omits the restart.
"""
from lib import IS_CONTROL
from lib.check import run_check, wait_until
from lib.cluster import create_cluster

# Hashing this package takes longer than the detection of the log line.
LARGE_PACKAGE = ("large", "1", 200_000_000)


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        generation = cluster.publish_suite([("hello", "1", 50_000)])
        replica = cluster.start_exporter("--log-level", "debug")
        replica.wait_for_status("exported_generation", generation)
        replica.stop_process()
        backup_directory = replica.create_backup("backup")
        replica.start_process()
        for packages in ([("hello", "2", 50_000)], [("hello", "3", 50_000)], [("hello", "4", 50_000), LARGE_PACKAGE]):
            generation = cluster.publish_suite(packages)
            replica.wait_for_status("exported_generation", generation, 120)
        replica.stop_process()
        pool_directory = replica.export_directory / "pool"
        expected_names = {path.name for path in pool_directory.iterdir()}
        assert len(expected_names) == 5, expected_names

        replica.restore_backup(backup_directory)
        if not IS_CONTROL:
            replica.log_path.unlink()
            replica.spawn_process()
            wait_until(lambda: "staged generation" in replica.log_path.read_text(), "staged generation", 60)
            replica.stop_process()
        replica.start_process()
        replica.wait_for_status("exported_generation", generation, 120)
        missing_names = sorted(expected_names - {path.name for path in pool_directory.iterdir()})
        return not missing_names, f"missing from the export of generation {generation}: {missing_names}"


run_check(check_promise)
