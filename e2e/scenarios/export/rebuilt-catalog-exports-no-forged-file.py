#!/usr/bin/env python3
"""The publish after "rotate-key --stolen" replaces whatever the thief published.

Trigger: a replica has exported the thief's package, is stopped during the recovery, and rebuilds its catalog.
Expected: the forged package leaves the export. The control keeps the catalog.
"""
from lib import IS_CONTROL
import shutil
import time
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.network import allocate_address
from lib.node import Node

BASE, PATH = [("base", "1", 5000)], "pool/forged_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        cluster.publish_suite(BASE)
        replica = cluster.start_exporter()
        backup_directory = cluster.origin.create_backup("backup", BACKUP_FILE_NAMES)
        thief, thief_archive = Node(cluster, "thief", "origin", allocate_address()), cluster.directory / "thief-archive"
        thief.restore_backup(backup_directory)
        thief.start_process().run_command("roster", "set-origin", f"http://{thief.address}")
        cluster.write_archive(BASE + [("forged", "1", 5000)], thief_archive)
        thief.run_command("publish", thief_archive)
        replica.wait_for_status("exported_generation", cluster.compute_generation(2), 60)
        thief.kill_process()
        replica.stop_process()
        cluster.origin.stop_process()
        shutil.copy(backup_directory / "state", cluster.origin.state_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        cluster.origin.start_process().wait_for_status("synchronized", True)
        generation = cluster.publish_suite(BASE)
        if not IS_CONTROL:
            (replica.state_directory / "catalog.db").unlink()
        replica.start_process().wait_for_status("exported_generation", generation, 60)
        replica.wait_for_status("exported_generation", cluster.publish_suite(BASE + [("later", "1", 5000)]), 60)
        time.sleep(3)
        is_exported = (replica.export_directory / PATH).exists()
        return not is_exported, f"two publishes after the rotation, the forged package is exported: {is_exported}"


run_check(check_promise)
