#!/usr/bin/env python3
"""A replica keeps its retired packages for its own --retained-generations, also after a state restore.

Trigger: the state directory is replaced with a backup of generation 1. The origin retains fewer generations than the replica.
Expected: the export of generation 6 still has every retired package.
With --deleted, the state directory is deleted. With --released, 4d16dda has written the export, and the upgrade follows the restore.
The control keeps the state directory.
"""
# variants: --deleted --released

from lib import IS_CONTROL

import os
import shutil
import sys

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.process import run_command

PATHS = [f"pool/example_{version}_all.deb" for version in range(1, 7)]


def check_promise():
    with start_cluster() as cluster:
        cluster.origin.stop_process()
        cluster.origin.arguments += ("--retained-generations", "2")  # The defaults are 28 here and 32 on a peer.
        cluster.origin.spawn_process()
        current_binary_path = cluster.binary_path
        if "--released" in sys.argv:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        replica, backup_directory = cluster.spawn_exporter(name="replica"), cluster.directory / "backup"
        for path in PATHS:
            shutil.rmtree(cluster.archive_directory / "pool", ignore_errors=True)
            cluster.write_file(path, generate_content(path, 100_000))
            generation = cluster.publish_archive()
            replica.wait_for_export(generation)
            if path == PATHS[0]:
                replica.stop_process()
                run_command("cp", "-a", replica.state_directory, backup_directory)
                replica.spawn_process()
        replica.stop_process()
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory)
            if "--deleted" not in sys.argv:
                backup_directory.rename(replica.state_directory)
        replica.binary_path = current_binary_path
        replica.spawn_process()
        replica.wait_for_export(generation)
        replica.run_command("verify")

        def list_missing_paths():
            return [path for path in PATHS if not (replica.export_directory / path).exists()]

        return try_wait_until(lambda: not list_missing_paths(), 3), f"missing from the export: {list_missing_paths()}"


run_check(check_promise)
