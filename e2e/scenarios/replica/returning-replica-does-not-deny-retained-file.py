#!/usr/bin/env python3
"""A replica that returns does not answer 404 for a retained package that the running origin is about to copy to it.

Trigger: a replica is stopped while a package is published and retired. A client requests it from the replica's start on.
Expected: only 503 until 200, in each of 4 rounds. In the control, the package stays live.
"""
from lib import IS_CONTROL

import collections
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import request_url
from lib.replica import publish_version, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        replica, rounds = cluster.replicas[0], []
        publish_version(cluster, 0)
        for version in range(1, 9, 2):
            wait_for_copies(cluster, 3)
            replica.stop_process()
            path, = publish_version(cluster, version)
            if not IS_CONTROL:
                publish_version(cluster, version + 1)
            replica.spawn_process()
            statuses, deadline = collections.Counter(), time.monotonic() + 30
            while not statuses[200] and time.monotonic() < deadline:
                statuses[request_url(f"http://{replica.address}/{path}", 20)[0]] += 1
                time.sleep(0.02)
            rounds.append({status: count for status, count in statuses.items() if status})
        return all(404 not in statuses and 200 in statuses for statuses in rounds), f"counts of the statuses in each round: {rounds}"


run_check(check_promise)
