#!/usr/bin/env python3
"""A withdrawal takes effect, and its command returns, whatever the state of the archive.

Trigger: the archive's file system stops answering reads of .pkgswarm/state, or with --write its writes.
Expected: `withdraw` exits 0 with a warning, the origin refuses the file, and the archive gets the withdrawal when it returns.
With --publish, a publish hangs in that write and is interrupted. A publish of a copy of the archive is expected to exit 0.
With --restore, the origin starts without its copy of a package. It is expected to synchronize, and to fetch it from the mirror.
The control keeps the archive available.
"""
# variants: --write --publish --restore
from lib import IS_CONTROL
import contextlib
import hashlib
import shutil
import subprocess
import sys
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.disk import block_opens
from lib.process import format_output

PATH = "pool/bad_1_all.deb"


def block_archive(cluster):
    if IS_CONTROL:
        return contextlib.nullcontext(lambda: True)
    path = cluster.archive_directory / ".pkgswarm" / ("state.tmp" if {"--write", "--publish"} & set(sys.argv) else "state")
    path.touch()
    return block_opens(path)


def check_withdrawal(cluster):
    content_hash = hashlib.sha256((cluster.archive_directory / PATH).read_bytes()).digest()
    with block_archive(cluster):
        result = cluster.origin.try_command("withdraw", PATH, timeout_s=60)
        status, _ = cluster.origin.fetch_response(PATH)
    is_archived = try_wait_until(lambda: content_hash in (cluster.archive_directory / ".pkgswarm/state").read_bytes(), 60)
    is_reported = IS_CONTROL or "mirrors get the roster only" in result.stderr
    return result.returncode == 0 and status == 404 and is_archived and is_reported, (
        f"the origin answers {status}; the archive has the withdrawal: {is_archived}; withdraw {format_output(result)}")


def check_publish(cluster):
    cluster.write_archive([("hello", "2", 5000)])
    copy_directory = shutil.copytree(cluster.archive_directory, cluster.directory / "copy")
    with block_archive(cluster) as is_blocked:
        with subprocess.Popen([cluster.binary_path, "publish", "--state-directory", cluster.origin.state_directory,
                               cluster.archive_directory]) as publish:
            wait_until(is_blocked, "the publish writes the state", 60)
            publish.terminate()
        result = cluster.origin.try_command("publish", copy_directory, timeout_s=25)
    return result.returncode == 0, f"publish {format_output(result)}"


def check_restore(cluster):
    origin, content = cluster.origin, (cluster.archive_directory / PATH).read_bytes()
    origin.stop_process()
    (origin.state_directory / "store/blobs" / hashlib.sha256(content).hexdigest()).unlink()
    with block_archive(cluster), contextlib.nullcontext() if IS_CONTROL else block_opens(cluster.archive_directory / PATH):
        origin.start_process()
        is_restored = try_wait_until(lambda: origin.get_status()["synchronized"] and origin.fetch_response(PATH) == (200, content), 60)
    return is_restored, f"the origin is synchronized and serves the package: {is_restored}"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000), ("bad", "1", 5000)])
        if "--restore" in sys.argv:
            return check_restore(cluster)
        try:
            return check_publish(cluster) if "--publish" in sys.argv else check_withdrawal(cluster)
        except subprocess.TimeoutExpired as error:
            return False, f"{error.cmd[1]} has not returned after {error.timeout:.0f} s"


run_check(check_promise)
