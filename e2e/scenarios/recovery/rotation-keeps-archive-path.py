#!/usr/bin/env python3
"""An origin that was restored from a backup of any age writes a withdrawal to the archive.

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
from lib.check import run_check
from lib.cluster import create_cluster

PATH = "pool/hello_1_all.deb"
ROTATION_FLAGS = ["--offline", "--stolen"] if "--stolen" in sys.argv else ["--offline"] if "--offline" in sys.argv else []


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)])
        cluster.origin.stop_process()
        backup_directory = cluster.origin.create_backup("backup")
        cluster.origin.start_process()
        cluster.archive_directory = shutil.copytree(cluster.archive_directory, cluster.directory / "moved-archive")
        cluster.publish_suite()
        cluster.origin.stop_process()
        cluster.origin.restore_backup(backup_directory)
        if not IS_CONTROL:
            if "--lost-key" in sys.argv:
                (cluster.origin.state_directory / "signing.key").unlink()
            cluster.rotate_key(*ROTATION_FLAGS).check_returncode()
        cluster.origin.start_process().wait_for_status("synchronized", True)
        result = withdraw_and_follow_advice(cluster, PATH)
        cluster.synchronize_mirror()
        for server in [*cluster.trackers, cluster.origin]:
            server.stop_process()
        status, _ = cluster.start_peer().fetch_response(PATH)
        return status != 200, (
            f"withdraw exit 0 with warnings {result.stderr!r}; a peer that reaches only the synchronized mirror answers {status}")


run_check(check_promise)
