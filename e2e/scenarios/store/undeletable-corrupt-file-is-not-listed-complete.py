#!/usr/bin/env python3
"""Every file that a peer lists as complete matches its hash.

Trigger: verify finds a corrupt package, whose deletion fails with EIO from strace.
Expected: list shows it as incomplete, or its stored copy is intact. In the control the deletion succeeds.
"""
from lib import IS_CONTROL
import contextlib
import hashlib
import subprocess
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output

PATH = "pool/hello_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 900_000)])
        peer, content = cluster.start_peer(), (cluster.archive_directory / PATH).read_bytes()
        peer.run_command("get", PATH)
        blob_path = peer.state_directory / "store/blobs" / hashlib.sha256(content).hexdigest()
        with contextlib.ExitStack() as faults:
            if not IS_CONTROL:
                tracer = subprocess.Popen(
                    ["strace", "-f", "-o", "/dev/null", "-p", str(peer.process.pid), "-P", blob_path,
                     "-e", "trace=unlinkat", "-e", "inject=unlinkat:error=EIO"], stderr=subprocess.PIPE, text=True)
                faults.callback(tracer.terminate)
                if "attached" not in (line := tracer.stderr.readline()):
                    raise RuntimeError(line)
            peer.corrupt_stored_copy(content)
            result = peer.try_command("verify")
            is_complete = peer.list_files()[PATH]["complete"]
            is_intact = blob_path.exists() and blob_path.read_bytes() == content
        return is_intact or not is_complete, f"listed as complete: {is_complete}; intact: {is_intact}; verify {format_output(result, 80)}"


run_check(check_promise)
