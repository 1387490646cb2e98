#!/usr/bin/env python3
"""The publish after a theft refuses new bytes for a package, or an older Date, if the origin has a record of the earlier one.

Trigger: the origin is restored from its three key files, and runs "rotate-key --offline --stolen". The archive's
.pkgswarm/published-entries records the live package, which is then rebuilt with other bytes under the same version.
With --older-date, the package is unchanged and the suite has an older Date.
Expected: publish refuses the archive. The control keeps the origin's disk, and restores only `state`.
"""
# variants: --older-date
from lib import IS_CONTROL
import shutil
import sys
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.process import format_output

PATH = "dists/stable/Release" if "--older-date" in sys.argv else "pool/hello_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin = cluster.origin
        cluster.publish_suite([("hello", "1", 5000)])
        published_content = (cluster.archive_directory / PATH).read_bytes()
        origin.stop_process()
        backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES)
        if IS_CONTROL:
            shutil.copy(backup_directory / "state", origin.state_directory)
        else:
            origin.restore_backup(backup_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        origin.start_process()
        if "--older-date" in sys.argv:
            cluster.write_archive([("hello", "1", 5000)], release_time=cluster.release_time - 3600)
        else:
            (cluster.archive_directory / PATH).unlink()
            cluster.write_archive([("hello", "1", 6000)])
        assert (cluster.archive_directory / PATH).read_bytes() != published_content
        result = origin.try_command("publish", cluster.archive_directory)
        if result.returncode:
            return PATH in result.stderr, f"publish {format_output(result)}"
        status, content = origin.fetch_response(PATH)
        return False, (f"publish exits 0; the origin answers {status} for {PATH} with "
                       f"{'the published' if content == published_content else 'other'} bytes")


run_check(check_promise)
