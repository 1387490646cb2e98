#!/usr/bin/env python3
"""R9, O2: after "withdraw --undo", the origin restores the file from the archive.

Trigger: the only mirror is an exporting peer, which deletes a withdrawn file. The origin is restored from the guide's
three-file backup, and has the setting archive-directory. The operator undoes the withdrawal before the next publish.
Expected: the origin serves the file, and the export is complete again.
The control restarts the origin with its own state directory.
"""
from lib import IS_CONTROL
from lib.cluster import wait_until
from lib.operations import BACKUP_FILE_NAMES, is_reached, run_scenario

PATH = "pool/hello_1_all.deb"
RESTORE_TIMEOUT_S = 40


def check_promise(swarm):
    swarm.start_servers()
    replica = swarm.start_replica()
    swarm.mirror.directory = replica.export_directory
    generation = swarm.publish_archive([("hello", "1", 5000)], synchronizes_mirror=False)
    replica.wait_for_status("exported_generation", generation)
    swarm.origin.run_command("withdraw", PATH)
    wait_until(lambda: not (replica.export_directory / PATH).exists(), "the export lacks the withdrawn file")
    swarm.origin.stop_process()
    if not IS_CONTROL:
        swarm.origin.restore_backup(swarm.origin.create_backup("backup", BACKUP_FILE_NAMES))
    swarm.origin.start_process("--archive-directory", swarm.archive_directory).wait_for_status("synchronized", True)
    result = swarm.origin.try_command("withdraw", "--undo", PATH)
    result.check_returncode()
    is_restored = is_reached((replica.export_directory / PATH).exists, RESTORE_TIMEOUT_S)
    return is_restored, (
        f"undo exit 0 with warnings {result.stderr!r}; the origin answers {swarm.origin.fetch_file(PATH)[0]} with lost_files "
        f"{swarm.origin.get_status().get('lost_files')}, and exported_generation is {replica.get_status()['exported_generation']}")


run_scenario(check_promise)
