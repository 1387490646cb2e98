#!/usr/bin/env python3
"""REP3: without a copy majority, `publish` fails after 20 s without progress.

Trigger: the only replica has a 64 MB disk, on which a publish of 80 MB does not fit, and it crashes and restarts every 10 s.
Expected: `publish` ends within 90 s. In the control the replica keeps running.
"""
from lib import IS_CONTROL

import subprocess
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import move_to_small_disk
from lib.process import format_output, start_thread
from lib.replica import publish_version


def restart_repeatedly(node):
    while not IS_CONTROL:
        time.sleep(10)
        node.restart_process()


def check_promise():
    with start_cluster(replica_count=1, origin_arguments=["--delta-threads=0"]) as cluster:
        replica, = cluster.replicas
        move_to_small_disk(replica, "64m")
        publish_version(cluster, 1)
        cluster.write_archive([("large", "1", 80_000_000)])
        start_thread(restart_repeatedly, replica)
        try:
            result = cluster.try_publish(timeout_s=90)
        except subprocess.TimeoutExpired:
            return False, "publish has not ended after 90 s"
        return result.returncode == 1, format_output(result, 200)


run_check(check_promise)
