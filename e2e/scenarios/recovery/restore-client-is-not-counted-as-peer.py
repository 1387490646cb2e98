#!/usr/bin/env python3
"""`generations` counts the connected peers that serve each generation.

Trigger: an origin on an empty disk looks for its files in a swarm without peers.
Control: it only restarts.
Expected: the median count during its first two seconds is zero.
"""

from lib import IS_CONTROL

import json
import statistics
import time

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 1000)])
        cluster.publish_once()
        if IS_CONTROL:
            cluster.origin.restart_process()
        else:
            cluster.restore_origin(cluster.back_up_origin())
        peer_counts = []
        for _ in range(9):
            generations = json.loads(cluster.origin.try_command("generations", "--json").stdout)["generations"] or []
            peer_counts.append(sum(generation["peer_count"] for generation in generations))
            time.sleep(0.2)
        return statistics.median(peer_counts) == 0, f"peer counts without a peer: {peer_counts}"


run_check(check_promise)
