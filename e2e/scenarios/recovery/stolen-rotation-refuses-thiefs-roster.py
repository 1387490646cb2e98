#!/usr/bin/env python3
""""rotate-key --stolen" does not certify a thief's roster unless the operator names it.

Trigger: a second origin with the stolen key adds a mirror and undoes a withdrawal. The genuine origin follows that roster,
and its operator withdraws another file. With --offline, the rotation has that flag, but `state` is not restored.
Expected: the rotation is refused and names the mirror. From a backup of `state`, it ends both changes and keeps both withdrawals.
The control's genuine origin adds the mirror, and the rotation keeps it.
"""
# variants: --offline
from lib import IS_CONTROL
import shutil
import sys
from lib.check import run_check, wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.network import allocate_address
from lib.node import Node
from lib.process import format_output

NAMES = ("first", "second")
PACKAGES, PATHS = [(name, "1", 5000) for name in ("base", *NAMES)], [f"pool/{name}_1_all.deb" for name in NAMES]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        origin, mirror_url = cluster.origin, f"http://{allocate_address()}"
        cluster.publish_suite(PACKAGES)
        origin.run_command("withdraw", PATHS[0])
        backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES)
        if IS_CONTROL:
            origin.run_command("roster", "add-mirror", mirror_url)
        else:
            thief = Node(cluster, "thief", "origin", allocate_address())
            thief.restore_backup(backup_directory)
            thief.start_process().run_command("withdraw", "--undo", origin.get_roster()["withdrawn"][0])
            thief.run_command("roster", "add-mirror", mirror_url)
            thief.stop_process()
            wait_until(lambda: origin.get_roster().get("mirrors"), "the origin follows the thief's roster", 30)
        origin.try_command("withdraw", PATHS[1])
        origin.stop_process()
        result = cluster.rotate_key("--stolen", *(["--offline"] if "--offline" in sys.argv else []))
        if IS_CONTROL:
            return result.returncode == 0 and mirror_url in result.stdout, format_output(result)
        shutil.copy(backup_directory / "state", origin.state_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        origin.start_process()
        cluster.publish_suite(PACKAGES)
        statuses, mirrors = [origin.fetch_response(path)[0] for path in PATHS], origin.get_roster().get("mirrors")
        return result.returncode != 0 and mirror_url in result.stderr and statuses == [404, 404] and not mirrors, (
            f"the rotation {format_output(result)}; after the recovery, the files get {statuses} and the mirrors are {mirrors}")


run_check(check_promise)
