#!/usr/bin/env python3
"""A publish succeeds while every voter runs, also if peers have filled the trackers' connection limits.

Trigger: 3 trackers run with --max-connections 16, more peers connect than they admit, and the origin restarts.
Expected: the next publish is acknowledged. The control has the default limit.
"""
# slow
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output

MAX_CONNECTION_COUNT, PEER_COUNT = 16, 54


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False)
        for tracker in [] if IS_CONTROL else cluster.trackers:
            tracker.arguments += ("--max-connections", MAX_CONNECTION_COUNT)
        cluster.start_servers()
        cluster.publish_suite([("hello", "1", 5000)])
        for _ in range(PEER_COUNT):
            cluster.start_peer("--mdns=false")
        cluster.origin.stop_process()
        time.sleep(8)  # A refused peer dials again within 5 s.
        cluster.origin.start_process()
        cluster.write_archive([("hello", "2", 5000)])
        results = [cluster.try_publish() for _ in range(3)]
        voter_count = sum(tracker.get_status()["voting"] for tracker in cluster.trackers)
        return any(result.returncode == 0 for result in results), (
            f"{voter_count} of 3 trackers vote; the last of 3 publishes: {format_output(results[-1])}")


run_check(check_promise)
