#!/usr/bin/env python3
"""S11, B14, E6: a replica that catches up from its export keeps the retired packages of that export.

Trigger: the state directory is replaced with a backup that is older than the index deltas, so the switch uses the
snapshot. A package was added after the backup, and the last publish retired it. Every server runs.
Expected: the export still has the package, which its signed retired list names.
The control keeps the state directory.
"""

from lib import IS_CONTROL

import shutil

from lib.cluster import generate_content, run_command, start_cluster
from lib.store import becomes_true, read_if_present, run_check, start_replica, stop_process, wait_for_export

RETIRED_PATH = "pool/example_3_all.deb"


def check_promise():
    with start_cluster() as cluster:
        replica, backup_directory = start_replica(cluster, "replica"), cluster.directory / "backup"
        for version in range(1, 5):
            shutil.rmtree(cluster.archive_directory / "pool", ignore_errors=True)
            path = f"pool/example_{version}_all.deb"
            cluster.write_file(path, generate_content(path, 100_000))
            generation = cluster.publish_archive()
            wait_for_export(replica, generation)
            if version == 1:
                stop_process(replica)
                run_command("cp", "-a", replica.state_directory, backup_directory)
                replica.start_process()
        stop_process(replica)
        exported_path = replica.export_directory / RETIRED_PATH
        content = exported_path.read_bytes()
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory)
            backup_directory.rename(replica.state_directory)
        replica.start_process()
        wait_for_export(replica, generation)
        replica.run_command("verify")
        is_exported = becomes_true(lambda: read_if_present(exported_path) == content, 3)
        return is_exported, f"the package that generation {generation} retired is exported: {is_exported}"


run_check(check_promise)
