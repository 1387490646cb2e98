#!/usr/bin/env python3
"""A restored origin reads contents from the archive that its setting archive-directory names (publishing.md).

Trigger: after a backup of the whole state directory, the archive's files move to another disk, which leaves the previous
directory empty, and are published unchanged. A file is withdrawn, and the origin is restored and undoes the withdrawal.
Expected: the origin serves the file, which only the archive has. The control also removes the empty directory.
"""
from lib import IS_CONTROL
import shutil
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

PATH = "pool/hello_1_all.deb"
RESTORE_TIMEOUT_S = 25


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)], synchronizes_mirror=False)
        cluster.origin.stop_process()
        backup_directory = cluster.origin.create_backup("backup")
        cluster.origin.start_process()
        archive_directory = shutil.move(cluster.archive_directory, cluster.directory / "moved-archive")
        if not IS_CONTROL:
            cluster.archive_directory.mkdir()
        cluster.origin.run_command("publish", archive_directory)
        cluster.origin.run_command("withdraw", PATH)
        cluster.origin.stop_process()
        cluster.origin.restore_backup(backup_directory)
        cluster.origin.start_process("--archive-directory", archive_directory).wait_for_status("synchronized", True)
        assert try_wait_until(lambda: cluster.origin.fetch_response(PATH)[0] != 200, 10), "the origin has not learned the withdrawal"
        result = cluster.origin.try_command("withdraw", "--undo", PATH)
        result.check_returncode()
        is_restored = try_wait_until(lambda: cluster.origin.fetch_response(PATH)[0] == 200, RESTORE_TIMEOUT_S)
        return is_restored, (f"undo exit 0 with warnings {result.stderr!r}; the origin answers {cluster.origin.fetch_response(PATH)[0]} "
                             f"with lost_files {cluster.origin.get_status().get('lost_files')}")


run_check(check_promise)
