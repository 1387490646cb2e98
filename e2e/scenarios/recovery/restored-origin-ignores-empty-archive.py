#!/usr/bin/env python3
"""O2, R9: a restored origin reads contents from the archive that its setting archive-directory names (publishing.md).

Trigger: after a backup of the whole state directory, the archive's files move to another disk, which leaves the previous
directory empty, and are published unchanged. A file is withdrawn, and the origin is restored and undoes the withdrawal.
Expected: the origin serves the file, which only the archive has. The control also removes the empty directory.
"""
from lib import IS_CONTROL
import shutil
from lib.operations import is_reached, run_scenario

PATH = "pool/hello_1_all.deb"
RESTORE_TIMEOUT_S = 25


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000)], synchronizes_mirror=False)
    swarm.origin.stop_process()
    backup_directory = swarm.origin.create_backup("backup")
    swarm.origin.start_process()
    archive_directory = shutil.move(swarm.archive_directory, swarm.directory / "moved-archive")
    if not IS_CONTROL:
        swarm.archive_directory.mkdir()
    swarm.origin.run_command("publish", archive_directory)
    swarm.origin.run_command("withdraw", PATH)
    swarm.origin.stop_process()
    swarm.origin.restore_backup(backup_directory)
    swarm.origin.start_process("--archive-directory", archive_directory).wait_for_status("synchronized", True)
    assert is_reached(lambda: swarm.origin.fetch_file(PATH)[0] != 200, 10), "the origin has not learned the withdrawal"
    result = swarm.origin.try_command("withdraw", "--undo", PATH)
    result.check_returncode()
    is_restored = is_reached(lambda: swarm.origin.fetch_file(PATH)[0] == 200, RESTORE_TIMEOUT_S)
    return is_restored, (f"undo exit 0 with warnings {result.stderr!r}; the origin answers {swarm.origin.fetch_file(PATH)[0]} "
                         f"with lost_files {swarm.origin.get_status().get('lost_files')}")


run_scenario(check_promise)
