#!/usr/bin/env python3
"""R1, R7, O1: an origin that was restored from a backup of any age writes a withdrawal to the archive.

Trigger: after a backup of the whole state directory, the archive is copied to another directory and published from there.
The origin is restored, rotates its key, and withdraws a file before its first publish.
Expected: `withdraw` exits 0 at once, or after it has named the setting archive-directory and that is set.
Then a peer that reaches only the synchronized mirror refuses the file.
The control omits the rotation. --offline is passed to "rotate-key", and --stolen passes both flags.
With --lost-key the backup has no signing key.
"""
# variants: --offline --stolen --lost-key
from lib import IS_CONTROL
import shutil
import sys
from lib.archivedirectory import withdraw_and_follow_advice
from lib.operations import run_scenario

PATH = "pool/hello_1_all.deb"
ROTATION_FLAGS = ["--offline", "--stolen"] if "--stolen" in sys.argv else ["--offline"] if "--offline" in sys.argv else []


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000)])
    swarm.origin.stop_process()
    backup_directory = swarm.origin.create_backup("backup")
    swarm.origin.start_process()
    swarm.archive_directory = shutil.copytree(swarm.archive_directory, swarm.directory / "moved-archive")
    swarm.publish_archive()
    swarm.origin.stop_process()
    swarm.origin.restore_backup(backup_directory)
    if not IS_CONTROL:
        if "--lost-key" in sys.argv:
            (swarm.origin.state_directory / "signing.key").unlink()
        swarm.rotate_key(*ROTATION_FLAGS).check_returncode()
    swarm.origin.start_process().wait_for_status("synchronized", True)
    result = withdraw_and_follow_advice(swarm, PATH)
    swarm.synchronize_mirror()
    for server in [*swarm.trackers, swarm.origin]:
        server.stop_process()
    status, _ = swarm.start_peer().fetch_file(PATH)
    return status != 200, (
        f"withdraw exit 0 with warnings {result.stderr!r}; a peer that reaches only the synchronized mirror answers {status}")


run_scenario(check_promise)
