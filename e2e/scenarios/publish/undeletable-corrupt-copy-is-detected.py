#!/usr/bin/env python3
"""A publish does not acknowledge a stored copy that it has found corrupt.

Trigger: the origin's copy of a package is corrupt, and its store is read-only, as after errors=remount-ro.
The operator publishes the unchanged archive. This variant races with the restore loop.
With --symlink, only the deletion of that copy fails, with EIO from strace, and the publish adds the content at a new path.
Expected: the publish fails, or the copy is intact. In the control the deletion succeeds.
"""
# variants: --symlink
from lib import IS_CONTROL
import contextlib
import hashlib
import subprocess
import sys
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output, run_command

PATH = "pool/hello_1_all.deb"
HAS_NEW_PATH = "--symlink" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)])
        origin, content = cluster.origin, (cluster.archive_directory / PATH).read_bytes()
        blob_path = origin.state_directory / "store/blobs" / hashlib.sha256(content).hexdigest()
        origin.corrupt_stored_copy(content)
        if HAS_NEW_PATH:
            (cluster.archive_directory / "latest.deb").symlink_to(PATH)
        with contextlib.ExitStack() as faults:
            if HAS_NEW_PATH and not IS_CONTROL:
                tracer = subprocess.Popen(
                    ["strace", "-f", "-o", "/dev/null", "-p", str(origin.process.pid), "-P", blob_path,
                     "-e", "trace=unlinkat", "-e", "inject=unlinkat:error=EIO"], stderr=subprocess.PIPE, text=True)
                faults.callback(tracer.terminate)
                if "attached" not in (line := tracer.stderr.readline()):
                    raise RuntimeError(line)
            elif not IS_CONTROL:
                run_command("mount", "--bind", "-o", "ro", blob_path.parent, blob_path.parent)
                faults.callback(run_command, "umount", "--lazy", blob_path.parent)
            result = origin.try_command("publish", cluster.archive_directory)
            is_intact = blob_path.exists() and blob_path.read_bytes() == content
        return is_intact or result.returncode == 1 and not IS_CONTROL, (
            f"the stored copy is intact: {is_intact}; publish {format_output(result)}")


run_check(check_promise)
