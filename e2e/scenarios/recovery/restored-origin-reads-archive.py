#!/usr/bin/env python3
"""After "withdraw --undo", the origin restores the file from the archive.

Trigger: the only mirror is an exporting peer, which deletes a withdrawn file. The origin is restored from the guide's
three-file backup, and has the setting archive-directory. The operator undoes the withdrawal before the next publish.
Expected: the origin serves the file, and the export is complete again.
The control restarts the origin with its own state directory.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

PATH = "pool/hello_1_all.deb"
RESTORE_TIMEOUT_S = 40


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        replica = cluster.start_exporter()
        cluster.mirror.directory = replica.export_directory
        generation = cluster.publish_suite([("hello", "1", 5000)], synchronizes_mirror=False)
        replica.wait_for_status("exported_generation", generation)
        cluster.origin.run_command("withdraw", PATH)
        wait_until(lambda: not (replica.export_directory / PATH).exists(), "the export lacks the withdrawn file")
        cluster.origin.stop_process()
        if not IS_CONTROL:
            cluster.origin.restore_backup(cluster.origin.create_backup("backup", BACKUP_FILE_NAMES))
        cluster.origin.start_process("--archive-directory", cluster.archive_directory).wait_for_status("synchronized", True)
        result = cluster.origin.try_command("withdraw", "--undo", PATH)
        result.check_returncode()
        is_restored = try_wait_until((replica.export_directory / PATH).exists, RESTORE_TIMEOUT_S)
        return is_restored, (
            f"undo exit 0 with warnings {result.stderr!r}; the origin answers {cluster.origin.fetch_response(PATH)[0]} with lost_files "
            f"{cluster.origin.get_status().get('lost_files')}, and exported_generation is {replica.get_status()['exported_generation']}")


run_check(check_promise)
