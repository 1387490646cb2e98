#!/usr/bin/env python3
"""The origin serves retired files for 28 generations, also after the recovery from a theft.

Trigger: the origin publishes three generations, is restored from a backup of its whole state directory at generation 2,
and runs 'rotate-key --offline --stolen' and a publish. With --key-backup, the backup has only the three documented files.
With --lost-archive, the archive's .pkgswarm/ is lost too.
Expected: the origin and a new peer serve the packages of all three generations, and a running replica still exports them.
With --lost-archive nothing distinguishes generation 3 from a thief's, so exactly its package ends, unless the operator
vouches for it: --lost-archive-trusted omits --offline.
The control keeps the origin's disk, and restores only `state`, as the recovery requires.
"""
# variants: --key-backup --lost-archive --lost-archive-trusted
from lib import IS_CONTROL
import shutil
import sys
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

PATHS = [f"pool/hello_{version}_all.deb" for version in "123"]
LOSES_ARCHIVE = any("--lost-archive" in argument for argument in sys.argv) and not IS_CONTROL
IS_TRUSTED = "--lost-archive-trusted" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin, replica = cluster.origin, cluster.start_exporter()
        for version in "123":
            replica.wait_for_status("exported_generation", cluster.publish_suite([("hello", version, 5000)]), 60)
            if version == "2":
                origin.stop_process()
                backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES if "--key-backup" in sys.argv else None)
                origin.start_process()
        origin.stop_process()
        if IS_CONTROL:
            shutil.copy(backup_directory / "state", origin.state_directory)
        else:
            origin.restore_backup(backup_directory)
            if LOSES_ARCHIVE:
                shutil.rmtree(cluster.archive_directory / ".pkgswarm")
        cluster.rotate_key("--stolen", *([] if IS_TRUSTED else ["--offline"])).check_returncode()
        origin.start_process()
        replica.wait_for_status("exported_generation", cluster.publish_suite([("hello", "4", 5000)]), 60)
        statuses = [[node.fetch_response(path)[0] for path in PATHS] for node in (origin, cluster.start_peer())]
        exported = [(replica.export_directory / path).exists() for path in PATHS]
        expected = [200, 200, 404 if LOSES_ARCHIVE and not IS_TRUSTED else 200]
        return statuses == [expected] * 2 and exported == [status == 200 for status in expected], (
            f"for the genuine packages of three generations, the origin and a new peer answer {statuses}; exported: {exported}")


run_check(check_promise)
