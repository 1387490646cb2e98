#!/usr/bin/env python3
"""B11, R14, O6: the publish after "rotate-key --offline --stolen" replaces whatever the thief published.

Trigger: a 4d16dda replica exports the thief's package, switches to the recovery's generation, and is then upgraded.
Expected: one publish later, it neither serves nor exports that package. The control upgrades it before the recovery.
"""
# intermittent-failure: the forged package is exported: True; the gateway answers 200
from lib import IS_CONTROL
import os
import shutil
from lib.cluster import allocate_address
from lib.operations import BACKUP_FILE_NAMES, Daemon, is_reached, run_scenario

BASE, PATH = [("base", "1", 5000)], "pool/forged_1_all.deb"


def check_promise(swarm):
    def upgrade_replica():
        replica.stop_process()
        replica.binary_path = swarm.binary_path
        replica.start_process()

    swarm.start_servers()
    swarm.publish_archive(BASE)
    replica = swarm.start_replica(binary_path=os.environ["PKGSWARM_0_2_BINARY"])
    backup_directory = swarm.origin.create_backup("backup", BACKUP_FILE_NAMES)
    thief, thief_archive = Daemon(swarm, "thief", "origin", allocate_address()), swarm.directory / "thief-archive"
    thief.restore_backup(backup_directory)
    thief.start_process().run_command("roster", "set-origin", f"http://{thief.address}")
    swarm.write_archive(BASE + [("forged", "1", 5000)], thief_archive)
    thief.run_command("publish", thief_archive)
    replica.wait_for_status("exported_generation", swarm.compute_generation(2), 60)
    thief.kill_process()
    if IS_CONTROL:
        upgrade_replica()
    swarm.origin.stop_process()
    shutil.copy(backup_directory / "state", swarm.origin.state_directory)
    swarm.rotate_key("--offline", "--stolen").check_returncode()
    swarm.origin.start_process().wait_for_status("synchronized", True)
    replica.wait_for_status("exported_generation", swarm.publish_archive(BASE), 60)
    upgrade_replica()
    replica.wait_for_status("exported_generation", swarm.publish_archive(BASE + [("later", "1", 5000)]), 60)
    is_exported = not is_reached(lambda: not (replica.export_directory / PATH).exists(), 10)
    status = replica.fetch_file(PATH)[0]
    return not is_exported and status == 404, f"the forged package is exported: {is_exported}; the gateway answers {status}"


run_scenario(check_promise)
