#!/usr/bin/env python3
"""A hung minority does not block the commit; a retained file that no server has blocks nothing.

Trigger: a retired package is lost on all three servers. One of the two replicas is paused just before a publish.
Expected: the publish ends before the heartbeat's timeout of 10 s. In the control, no file is lost.
"""
# needs-idle-host
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.replica import publish_version, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        content, = publish_version(cluster, 1).values()
        publish_version(cluster, 2)
        wait_for_copies(cluster, 3)
        for server in [] if IS_CONTROL else [cluster.origin, *cluster.replicas]:
            server.format_blob_path(content).unlink()
        publish_version(cluster, 3)
        wait_for_copies(cluster, 3)
        cluster.replicas[0].pause_process()
        start_time = time.monotonic()
        publish_version(cluster, 4)
        duration = time.monotonic() - start_time
        return duration < 8, f"the publish took {duration:.1f} s"


run_check(check_promise)
