#!/usr/bin/env python3
"""A complete replica that shows the current generation serves a retired path.

Trigger: a replica starts on an empty disk, three times. The path is requested as soon as it is complete.
Expected: status 200 each time. The control waits 3 s before the request.
"""
from lib import IS_CONTROL

import shutil
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.replica import list_unserved_paths, publish_version, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        replica, files, unserved_paths = cluster.replicas[0], publish_version(cluster, 1), []
        publish_version(cluster, 2)
        generation = cluster.origin.get_status()["generation"]
        for _ in range(3):
            replica.kill_process()
            shutil.rmtree(replica.state_directory)
            wait_for_copies(cluster, 2)
            replica.start_process()
            replica.wait_for_generation(generation)
            wait_for_copies(cluster, 3)
            time.sleep(3 if IS_CONTROL else 0)
            unserved_paths += list_unserved_paths(replica, files)
        return not unserved_paths, f"refused in {len(unserved_paths)} of 3 rounds"


run_check(check_promise)
