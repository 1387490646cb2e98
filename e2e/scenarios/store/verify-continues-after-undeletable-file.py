#!/usr/bin/env python3
"""Verify deletes the corrupt files of the store and the export.

Trigger: 8 of a replica's 40 packages are corrupt. The deletion of one of them fails, with EIO from strace.
The operator runs verify twice.
Expected: the store and the export keep none of the other 7 corrupt copies. In the control every deletion succeeds.
"""
from lib import IS_CONTROL
import contextlib
import hashlib
import subprocess
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output


def is_corrupt(path, expected):
    try:
        return path.read_bytes() != expected
    except FileNotFoundError:
        return False


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([(f"package{index}", "1", 500_000) for index in range(40)])
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        packages = sorted((replica.state_directory / "store/blobs" / hashlib.sha256(path.read_bytes()).hexdigest(),
                           replica.export_directory / "pool" / path.name, path.read_bytes())
                          for path in cluster.archive_directory.glob("pool/*.deb"))
        other_packages = packages[-7:]
        with contextlib.ExitStack() as faults:
            if not IS_CONTROL:
                tracer = subprocess.Popen(
                    ["strace", "-f", "-o", "/dev/null", "-p", str(replica.process.pid), "-P", packages[0][0],
                     "-e", "trace=unlinkat", "-e", "inject=unlinkat:error=EIO"], stderr=subprocess.PIPE, text=True)
                faults.callback(tracer.terminate)
                if "attached" not in (line := tracer.stderr.readline()):
                    raise RuntimeError(line)
            for _, _, content in [packages[0], *other_packages]:
                replica.corrupt_stored_copy(content)
            for _ in range(2):
                result = replica.try_command("verify")
            stored_count = sum(is_corrupt(path, content) for path, _, content in other_packages)
            exported_count = sum(is_corrupt(path, content) for _, path, content in other_packages)
        return stored_count == exported_count == 0, (
            f"of 7 deletable corrupt copies, {stored_count} are stored and {exported_count} exported; verify {format_output(result)}")


run_check(check_promise)
