#!/usr/bin/env python3
"""Every wait has a deadline.

Trigger: each open of one retired package in the origin's store blocks, and `remove-replica` runs.
Expected: the command ends within 100 s, with any exit code. In the control, nothing blocks.
"""
from lib import IS_CONTROL

import contextlib
import subprocess

from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import block_opens
from lib.replica import publish_version, wait_for_copies

TIMEOUT_S = 100


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        content, = publish_version(cluster, 1).values()
        publish_version(cluster, 2)
        wait_for_copies(cluster, 3)
        with contextlib.nullcontext() if IS_CONTROL else block_opens(cluster.origin.format_blob_path(content)):
            try:
                result = cluster.origin.try_command("roster", "remove-replica", cluster.replicas[0].address, timeout_s=TIMEOUT_S)
            except subprocess.TimeoutExpired:
                return False, f"remove-replica has not ended after {TIMEOUT_S} s"
        return True, f"remove-replica exited {result.returncode}"


run_check(check_promise)
