#!/usr/bin/env python3
"""An origin that was restored from a backup of any age writes a withdrawal to the archive.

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
from lib.check import run_check
from lib.cluster import create_cluster

IS_UNCHANGED_COPY = "--unchanged-copy" in sys.argv
PATH = "pool/hello_1_all.deb" if IS_UNCHANGED_COPY else "pool/hello_2_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)])
        cluster.origin.stop_process()
        backup_directory = cluster.origin.create_backup("backup")
        cluster.origin.start_process()
        if not IS_CONTROL:
            relocate_directory = shutil.copytree if IS_UNCHANGED_COPY else shutil.move
            cluster.archive_directory = relocate_directory(cluster.archive_directory, cluster.directory / "moved-archive")
        if IS_UNCHANGED_COPY:
            cluster.origin.run_command("publish", cluster.archive_directory)
        else:
            cluster.publish_suite([("hello", "2", 5000)])
        generation = cluster.origin.get_status()["generation"]
        cluster.origin.stop_process()
        cluster.origin.restore_backup(backup_directory)
        cluster.origin.start_process().wait_for_status("generation", generation)
        result = withdraw_and_follow_advice(cluster, PATH)
        cluster.synchronize_mirror()
        for server in [*cluster.trackers, cluster.origin]:
            server.stop_process()
        status, _ = cluster.start_peer().fetch_response(PATH)
        return status != 200, (
            f"withdraw exit 0 with warnings {result.stderr!r}; a peer that reaches only the synchronized mirror answers {status}")


run_check(check_promise)
