#!/usr/bin/env python3
"""A withdrawal reaches the archive that mirrors copy.

Trigger: the archive's directory is an empty mount point during the withdrawal. With --missing it does not exist.
With --restart the origin also restarts before the archive returns.
Expected: `withdraw` takes effect, warns and exits 1, and the returned archive gets the withdrawal without a publish.
The control keeps the archive, and has no warning.
"""
# variants: --missing --restart
from lib import IS_CONTROL
import sys
from lib.archivedirectory import check_reported_withdrawal
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("a", "1", 5000)])
        archive_directory, disk_directory = cluster.archive_directory, cluster.directory / "disk"
        if not IS_CONTROL:
            archive_directory.rename(disk_directory)
            if "--missing" not in sys.argv:
                archive_directory.mkdir()
        result = cluster.origin.try_command("withdraw", "pool/a_1_all.deb")
        if IS_CONTROL:
            result.check_returncode()
        else:
            check_reported_withdrawal(cluster.origin, result, "pool/a_1_all.deb")
        if "--restart" in sys.argv:
            cluster.origin.stop_process()
            cluster.origin.start_process().wait_for_status("synchronized", True)
        if not IS_CONTROL:
            if archive_directory.exists():
                archive_directory.rename(cluster.directory / "mount-point")
            disk_directory.rename(archive_directory)
        has_warning = "mirrors get the roster only" in result.stderr
        withdrawn_hash, state_path = bytes.fromhex(result.stdout.split()[1]), archive_directory / ".pkgswarm/state"
        is_archived = withdrawn_hash in state_path.read_bytes()
        if has_warning:
            is_archived = try_wait_until(lambda: withdrawn_hash in state_path.read_bytes(), 20)
        return is_archived and has_warning != IS_CONTROL, f"the archive has the withdrawal: {is_archived}; {format_output(result)}"


run_check(check_promise)
