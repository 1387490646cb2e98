#!/usr/bin/env python3
"""R2, R9, O1: a restored origin reverts no roster change, --undo restores the file, and a backup of any age is safe.

Trigger: withdraw, backup, withdraw --undo; then restore the backup, rotate-key --offline, and publish.
Expected: the origin serves the file. The control makes the backup after the undo.
"""
from lib import IS_CONTROL
from lib.operations import BACKUP_FILE_NAMES, is_reached, run_scenario

PATH = "pool/example.bin"


def check_promise(swarm):
    swarm.start_servers(has_mirror=False)
    origin = swarm.origin
    (swarm.archive_directory / "pool").mkdir(parents=True)
    for path in (PATH, "pool/other.bin"):
        (swarm.archive_directory / path).write_text(path)
    swarm.publish_archive()
    origin.run_command("withdraw", PATH)
    earlier_backup = origin.create_backup("earlier-backup", BACKUP_FILE_NAMES)
    origin.run_command("withdraw", "--undo", PATH)
    swarm.publish_archive()
    later_backup = origin.create_backup("later-backup", BACKUP_FILE_NAMES)
    origin.stop_process()
    origin.restore_backup(later_backup if IS_CONTROL else earlier_backup)
    swarm.rotate_key("--offline").check_returncode()
    origin.start_process()
    swarm.publish_archive()
    is_served = is_reached(lambda: origin.fetch_file(PATH) == (200, PATH.encode()), 5)
    return is_served, f"after the rotation and a publish, the origin answers {origin.fetch_file(PATH)[0]} for the restored file"


run_scenario(check_promise)
