#!/usr/bin/env python3
"""A replica that catches up from its export keeps the retired packages of that export.

Trigger: the state directory is replaced with a backup that is older than the index deltas, so the switch uses the
snapshot. A package was added after the backup, and the last publish retired it. Every server runs.
Expected: the export still has the package, which its signed retired list names.
The control keeps the state directory.
"""

from lib import IS_CONTROL

import shutil

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.process import run_command

RETIRED_PATH = "pool/example_3_all.deb"


def check_promise():
    with start_cluster() as cluster:
        replica, backup_directory = cluster.spawn_exporter(name="replica"), cluster.directory / "backup"
        for version in range(1, 5):
            shutil.rmtree(cluster.archive_directory / "pool", ignore_errors=True)
            path = f"pool/example_{version}_all.deb"
            cluster.write_file(path, generate_content(path, 100_000))
            generation = cluster.publish_archive()
            replica.wait_for_export(generation)
            if version == 1:
                replica.stop_process()
                run_command("cp", "-a", replica.state_directory, backup_directory)
                replica.spawn_process()
        replica.stop_process()
        exported_path = replica.export_directory / RETIRED_PATH
        content = exported_path.read_bytes()
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory)
            backup_directory.rename(replica.state_directory)
        replica.spawn_process()
        replica.wait_for_export(generation)
        replica.run_command("verify")
        is_exported = try_wait_until(lambda: read_if_present(exported_path) == content, 3)
        return is_exported, f"the package that generation {generation} retired is exported: {is_exported}"


run_check(check_promise)
