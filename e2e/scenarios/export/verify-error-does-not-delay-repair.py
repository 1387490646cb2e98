#!/usr/bin/env python3
"""Verify fetches the corrupt files again, and repairs the export.

Trigger: 8 of a replica's packages are corrupt. The deletion of one of them fails, with EIO from strace.
Expected: when verify returns, the export has the other 7. In the control every deletion succeeds.
"""
from lib import IS_CONTROL
import contextlib
import subprocess
from lib.check import run_check
from lib.cluster import create_cluster
from lib.disk import read_if_present
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([(f"package{index}", "1", 5000) for index in range(8)])
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        contents = {path.name: path.read_bytes() for path in cluster.archive_directory.glob("pool/*.deb")}
        _, undeletable_content = contents.popitem()
        with contextlib.ExitStack() as faults:
            if not IS_CONTROL:
                tracer = subprocess.Popen(
                    ["strace", "-f", "-o", "/dev/null", "-p", str(replica.process.pid), "-P", replica.format_blob_path(undeletable_content),
                     "-e", "trace=unlinkat", "-e", "inject=unlinkat:error=EIO"], stderr=subprocess.PIPE, text=True)
                faults.callback(tracer.terminate)
                if "attached" not in (line := tracer.stderr.readline()):
                    raise RuntimeError(line)
            for content in [undeletable_content, *contents.values()]:
                replica.corrupt_stored_copy(content)
            result = replica.try_command("verify")
            intact_count = sum(read_if_present(replica.export_directory / "pool" / name) == content for name, content in contents.items())
        return intact_count == 7, f"the export has {intact_count} of 7 repairable packages; verify {format_output(result, 80)}"


run_check(check_promise)
