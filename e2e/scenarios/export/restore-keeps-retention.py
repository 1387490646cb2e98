#!/usr/bin/env python3
"""S11, B14: a replica keeps its retired packages for its own --retained-generations, also after a state restore.

Trigger: the state directory is replaced with a backup of generation 1. The origin retains fewer generations than the replica.
Expected: the export of generation 6 still has every retired package.
With --deleted, the state directory is deleted. With --released, 4d16dda has written the export, and the upgrade follows the restore.
The control keeps the state directory.
"""
# variants: --deleted --released
# expected-failure --released: missing from the export: .'pool

from lib import IS_CONTROL

import os
import shutil
import sys

from lib.cluster import generate_content, run_command, start_cluster
from lib.store import becomes_true, run_check, start_replica, stop_process, wait_for_export

PATHS = [f"pool/example_{version}_all.deb" for version in range(1, 7)]


def check_promise():
    with start_cluster() as cluster:
        stop_process(cluster.origin)
        cluster.origin.arguments += ("--retained-generations", "2")  # The defaults are 28 here and 32 on a peer.
        cluster.origin.start_process()
        current_binary_path = cluster.binary_path
        if "--released" in sys.argv:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        replica, backup_directory = start_replica(cluster, "replica"), cluster.directory / "backup"
        for path in PATHS:
            shutil.rmtree(cluster.archive_directory / "pool", ignore_errors=True)
            cluster.write_file(path, generate_content(path, 100_000))
            generation = cluster.publish_archive()
            wait_for_export(replica, generation)
            if path == PATHS[0]:
                stop_process(replica)
                run_command("cp", "-a", replica.state_directory, backup_directory)
                replica.start_process()
        stop_process(replica)
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory)
            if "--deleted" not in sys.argv:
                backup_directory.rename(replica.state_directory)
        replica.binary_path = current_binary_path
        replica.start_process()
        wait_for_export(replica, generation)
        replica.run_command("verify")

        def list_missing_paths():
            return [path for path in PATHS if not (replica.export_directory / path).exists()]

        return becomes_true(lambda: not list_missing_paths(), 3), f"missing from the export: {list_missing_paths()}"


run_check(check_promise)
