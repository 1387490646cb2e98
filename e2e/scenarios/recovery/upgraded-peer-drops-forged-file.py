#!/usr/bin/env python3
"""The publish after "rotate-key --offline --stolen" replaces whatever the thief published.

Trigger: a 4d16dda replica exports the thief's package, switches to the recovery's generation, and is then upgraded.
Expected: one publish later, it neither serves nor exports that package. The control upgrades it before the recovery.
"""
from lib import IS_CONTROL
import os
import shutil
from lib.check import run_check, try_wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.network import allocate_address
from lib.node import Node

BASE, PATH = [("base", "1", 5000)], "pool/forged_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        def upgrade_replica():
            replica.stop_process()
            replica.binary_path = cluster.binary_path
            replica.start_process()

        cluster.start_servers()
        cluster.publish_suite(BASE)
        replica = cluster.start_exporter(binary_path=os.environ["PKGSWARM_0_2_BINARY"])
        backup_directory = cluster.origin.create_backup("backup", BACKUP_FILE_NAMES)
        thief, thief_archive = Node(cluster, "thief", "origin", allocate_address()), cluster.directory / "thief-archive"
        thief.restore_backup(backup_directory)
        thief.start_process().run_command("roster", "set-origin", f"http://{thief.address}")
        cluster.write_archive(BASE + [("forged", "1", 5000)], thief_archive)
        thief.run_command("publish", thief_archive)
        replica.wait_for_status("exported_generation", cluster.compute_generation(2), 60)
        thief.kill_process()
        if IS_CONTROL:
            upgrade_replica()
        cluster.origin.stop_process()
        shutil.copy(backup_directory / "state", cluster.origin.state_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        cluster.origin.start_process().wait_for_status("synchronized", True)
        replica.wait_for_status("exported_generation", cluster.publish_suite(BASE), 60)
        upgrade_replica()
        replica.wait_for_status("exported_generation", cluster.publish_suite(BASE + [("later", "1", 5000)]), 60)
        is_exported = not try_wait_until(lambda: not (replica.export_directory / PATH).exists(), 10)
        status = replica.fetch_response(PATH)[0]
        return not is_exported and status == 404, f"the forged package is exported: {is_exported}; the gateway answers {status}"


run_check(check_promise)
