#!/usr/bin/env python3
"""A restarted voter, whose disk may be a backup, votes only after it has caught up.

Trigger: of three voters, one is down and another restarts with an intact disk.
Expected: the publish fails within 30 s and names both; a new peer still gets the acknowledged file; and the publish
succeeds once the first voter returns. With --five-voters, and in the control, in which no voter restarts, it succeeds at once.
"""
# variants: --five-voters

from lib import IS_CONTROL

import sys
import time

from lib.check import run_check
from lib.cluster import start_cluster

HAS_FIVE_VOTERS = "--five-voters" in sys.argv


def check_promise():
    with start_cluster(tracker_count=5 if HAS_FIVE_VOTERS else 3) as cluster:
        cluster.write_file("file", b"first")
        first_generation = cluster.publish_once()["generation"]
        cluster.trackers[0].kill_process()
        if not IS_CONTROL:
            cluster.trackers[1].restart_process()
        cluster.write_file("file", b"second")
        start_time = time.monotonic()
        result = cluster.try_publish()
        duration_s = time.monotonic() - start_time
        description = f"publish exited {result.returncode} after {duration_s:.0f} s: {' '.join(result.stderr.split())}"
        if HAS_FIVE_VOTERS or IS_CONTROL:
            return result.returncode == 0, description
        is_refused = result.returncode != 0 and duration_s < 30 and all(
            tracker.address in result.stderr for tracker in cluster.trackers[:2])
        peer = cluster.spawn_peer()
        peer.wait_for_generation(first_generation)
        content = peer.fetch_file("file")
        cluster.trackers[0].restart_process()
        peer.wait_for_generation(cluster.publish_once()["generation"])
        contents = [content, peer.fetch_file("file")]
        return is_refused and contents == [b"first", b"second"], f"{description}; the peer served {contents}"


run_check(check_promise)
