#!/usr/bin/env python3
"""A restored origin reverts no roster change, --undo restores the file, and a backup of any age is safe.

Trigger: withdraw, backup, withdraw --undo; then restore the backup, rotate-key --offline, and publish.
Expected: the origin serves the file. The control makes the backup after the undo.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

PATH = "pool/example.bin"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        origin = cluster.origin
        (cluster.archive_directory / "pool").mkdir(parents=True)
        for path in (PATH, "pool/other.bin"):
            (cluster.archive_directory / path).write_text(path)
        cluster.publish_suite()
        origin.run_command("withdraw", PATH)
        earlier_backup = origin.create_backup("earlier-backup", BACKUP_FILE_NAMES)
        origin.run_command("withdraw", "--undo", PATH)
        cluster.publish_suite()
        later_backup = origin.create_backup("later-backup", BACKUP_FILE_NAMES)
        origin.stop_process()
        origin.restore_backup(later_backup if IS_CONTROL else earlier_backup)
        cluster.rotate_key("--offline").check_returncode()
        origin.start_process()
        cluster.publish_suite()
        is_served = try_wait_until(lambda: origin.fetch_response(PATH) == (200, PATH.encode()), 5)
        return is_served, f"after the rotation and a publish, the origin answers {origin.fetch_response(PATH)[0]} for the restored file"


run_check(check_promise)
