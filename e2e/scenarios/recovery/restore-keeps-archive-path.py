#!/usr/bin/env python3
"""R1, R7, O1: an origin that was restored from a backup of any age writes a withdrawal to the archive.

Trigger: the whole state directory is backed up, and the archive is then moved and published from its new directory.
The origin is restored from that backup, and withdraws a file before its first publish.
Expected: `withdraw` exits 0 at once, or after it has named the setting archive-directory and that is set.
Then a peer that reaches only the synchronized mirror refuses the file.
With --unchanged-copy, the previous directory remains, and the publish from the new one changes no file.
The control does not move the archive.
"""
# variants: --unchanged-copy
from lib import IS_CONTROL
import shutil
import sys
from lib.archivedirectory import withdraw_and_follow_advice
from lib.operations import run_scenario

IS_UNCHANGED_COPY = "--unchanged-copy" in sys.argv
PATH = "pool/hello_1_all.deb" if IS_UNCHANGED_COPY else "pool/hello_2_all.deb"


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000)])
    swarm.origin.stop_process()
    backup_directory = swarm.origin.create_backup("backup")
    swarm.origin.start_process()
    if not IS_CONTROL:
        relocate_directory = shutil.copytree if IS_UNCHANGED_COPY else shutil.move
        swarm.archive_directory = relocate_directory(swarm.archive_directory, swarm.directory / "moved-archive")
    if IS_UNCHANGED_COPY:
        swarm.origin.run_command("publish", swarm.archive_directory)
    else:
        swarm.publish_archive([("hello", "2", 5000)])
    generation = swarm.origin.get_status()["generation"]
    swarm.origin.stop_process()
    swarm.origin.restore_backup(backup_directory)
    swarm.origin.start_process().wait_for_status("generation", generation)
    result = withdraw_and_follow_advice(swarm, PATH)
    swarm.synchronize_mirror()
    for server in [*swarm.trackers, swarm.origin]:
        server.stop_process()
    status, _ = swarm.start_peer().fetch_file(PATH)
    return status != 200, (
        f"withdraw exit 0 with warnings {result.stderr!r}; a peer that reaches only the synchronized mirror answers {status}")


run_scenario(check_promise)
