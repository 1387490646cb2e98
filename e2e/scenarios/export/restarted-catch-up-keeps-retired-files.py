#!/usr/bin/env python3
"""E6, S11, B4: a replica that catches up from its export keeps the retired packages, and commits only a complete generation.

Trigger: the state directory is replaced with an older backup, and the replica is restarted with SIGTERM while it links
the exported files into its store. Every server runs.
Expected: the export keeps all its packages. The control omits the restart.
"""
from lib import IS_CONTROL
from lib.cluster import wait_until
from lib.operations import run_scenario

# Hashing this package takes longer than the detection of the log line.
LARGE_PACKAGE = ("large", "1", 200_000_000)


def check_promise(swarm):
    swarm.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
    generation = swarm.publish_archive([("hello", "1", 50_000)])
    replica = swarm.start_replica("--log-level", "debug")
    replica.wait_for_status("exported_generation", generation)
    replica.stop_process()
    backup_directory = replica.create_backup("backup")
    replica.start_process()
    for packages in ([("hello", "2", 50_000)], [("hello", "3", 50_000)], [("hello", "4", 50_000), LARGE_PACKAGE]):
        generation = swarm.publish_archive(packages)
        replica.wait_for_status("exported_generation", generation, 120)
    replica.stop_process()
    pool_directory = replica.export_directory / "pool"
    expected_names = {path.name for path in pool_directory.iterdir()}
    assert len(expected_names) == 5, expected_names

    replica.restore_backup(backup_directory)
    if not IS_CONTROL:
        replica.log_path.unlink()
        replica.start_process(waits_for_status=False)
        wait_until(lambda: "staged generation" in replica.log_path.read_text(), "staged generation", 60)
        replica.stop_process()
    replica.start_process()
    replica.wait_for_status("exported_generation", generation, 120)
    missing_names = sorted(expected_names - {path.name for path in pool_directory.iterdir()})
    return not missing_names, f"missing from the export of generation {generation}: {missing_names}"


run_scenario(check_promise)
