#!/usr/bin/env python3
"""C1, C15: a publish does not acknowledge a stored copy that it has found corrupt.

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
from lib.cluster import run_command
from lib.operations import format_output, run_scenario
from lib.publish import corrupt_stored_copy

PATH = "pool/hello_1_all.deb"
HAS_NEW_PATH = "--symlink" in sys.argv


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000)])
    origin, content = swarm.origin, (swarm.archive_directory / PATH).read_bytes()
    blob_path = origin.state_directory / "store/blobs" / hashlib.sha256(content).hexdigest()
    corrupt_stored_copy(origin, content)
    if HAS_NEW_PATH:
        (swarm.archive_directory / "latest.deb").symlink_to(PATH)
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
        result = origin.try_command("publish", swarm.archive_directory)
        is_intact = blob_path.exists() and blob_path.read_bytes() == content
    return is_intact or result.returncode == 1 and not IS_CONTROL, (
        f"the stored copy is intact: {is_intact}; publish {format_output(result)}")


run_scenario(check_promise)
