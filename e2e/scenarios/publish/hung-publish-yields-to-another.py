#!/usr/bin/env python3
"""A hung archive blocks only the publish that accesses it, and that publish overwrites nothing newer later.

Trigger: a publish hangs while it opens a new package, and nobody interrupts it. Another directory is published.
With --frozen, it hangs in a write to the frozen archive. The origin restarts, and withdraws a package before the thaw.
Expected: the other publish exits 0 and the hung one 1, or with --frozen the archive ends with the withdrawal.
A repeated publish succeeds. The control keeps the archive available.
"""
# variants: --frozen
from lib import IS_CONTROL
import concurrent.futures
import contextlib
import shutil
import subprocess
import sys
from lib.archive import compute_hash
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.disk import Disk, block_opens
from lib.process import format_output, run_command

PATH = "pool/hello_2_all.deb"


def check_hung_read(cluster, executor):
    cluster.publish_suite([("hello", "1", 5000)])
    cluster.write_archive([("hello", "2", 5000)])
    copy_directory = shutil.copytree(cluster.archive_directory, cluster.directory / "copy")
    with contextlib.nullcontext(lambda: True) if IS_CONTROL else block_opens(cluster.archive_directory / PATH) as is_blocked:
        first = executor.submit(cluster.try_publish)
        wait_until(is_blocked, "the publish opens the package", 60)
        second = cluster.origin.try_command("publish", copy_directory, timeout_s=40)
        first_result = first.result(10)
    is_reported = first_result.returncode == 0 if IS_CONTROL else "has not answered" in first_result.stderr
    cluster.publish_once()
    return second.returncode == 0 and is_reported and cluster.origin.fetch_response(PATH)[0] == 200, (
        f"the first publish: {format_output(first_result)}; the second: {format_output(second)}")


def check_late_write(cluster, executor):
    origin, metadata_directory = cluster.origin, cluster.archive_directory / ".pkgswarm"
    with Disk(cluster.archive_directory, 16 << 20):
        cluster.publish_suite([("hello", "1", 5000)])
        cluster.write_archive([("hello", "2", 5000)])
        content_hash = compute_hash((cluster.archive_directory / PATH).read_bytes())
        with contextlib.ExitStack() as faults:
            if not IS_CONTROL:
                run_command("fsfreeze", "--freeze", cluster.archive_directory)
                faults.callback(run_command, "fsfreeze", "--unfreeze", cluster.archive_directory)
            executor.submit(cluster.try_publish)
            wait_until(lambda: len(origin.find_log_lines("writing .pkgswarm")) == 2, "the publish writes", 60)
            origin.process.terminate()
            if not try_wait_until(lambda: not origin.is_running, 25):
                return False, "the origin has not exited 25 s after SIGTERM"
            origin.start_process().try_command("withdraw", PATH)
            status, _ = origin.fetch_response(PATH)

        def is_archived():
            return (bytes.fromhex(content_hash) in (metadata_directory / "state").read_bytes()
                    and content_hash in (metadata_directory / "withdrawn").read_text())

        is_written = try_wait_until(is_archived, 60)
        cluster.publish_once()
        origin.stop_process()
        return status == 404 and is_written and is_archived(), (
            f"the origin answers {status}; the archive has the withdrawal after the thaw: {is_written}, finally: {is_archived()}")


def check_promise():
    with concurrent.futures.ThreadPoolExecutor() as executor, create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0", "--log-level", "debug"))
        try:
            return (check_late_write if "--frozen" in sys.argv else check_hung_read)(cluster, executor)
        except subprocess.TimeoutExpired as error:
            return False, f"{error.cmd[1]} has not returned after {error.timeout:.0f} s"


run_check(check_promise)
