#!/usr/bin/env python3
"""S7, E7: verify fetches the corrupt files again, and repairs the export.

Trigger: 8 of a replica's packages are corrupt. The deletion of one of them fails, with EIO from strace.
Expected: when verify returns, the export has the other 7. In the control every deletion succeeds.
"""
from lib import IS_CONTROL
import contextlib
import subprocess
from lib.operations import format_output, run_scenario
from lib.publish import corrupt_stored_copy
from lib.store import format_blob_path, read_if_present


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([(f"package{index}", "1", 5000) for index in range(8)])
    replica = swarm.start_replica()
    replica.wait_for_status("exported_generation", swarm.compute_generation(1))
    contents = {path.name: path.read_bytes() for path in swarm.archive_directory.glob("pool/*.deb")}
    _, undeletable_content = contents.popitem()
    with contextlib.ExitStack() as faults:
        if not IS_CONTROL:
            tracer = subprocess.Popen(
                ["strace", "-f", "-o", "/dev/null", "-p", str(replica.process.pid), "-P", format_blob_path(replica, undeletable_content),
                 "-e", "trace=unlinkat", "-e", "inject=unlinkat:error=EIO"], stderr=subprocess.PIPE, text=True)
            faults.callback(tracer.terminate)
            if "attached" not in (line := tracer.stderr.readline()):
                raise RuntimeError(line)
        for content in [undeletable_content, *contents.values()]:
            corrupt_stored_copy(replica, content)
        result = replica.try_command("verify")
        intact_count = sum(read_if_present(replica.export_directory / "pool" / name) == content for name, content in contents.items())
    return intact_count == 7, f"the export has {intact_count} of 7 repairable packages; verify {format_output(result, 80)}"


run_scenario(check_promise)
