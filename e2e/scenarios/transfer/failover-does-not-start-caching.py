#!/usr/bin/env python3
"""A swarm of fewer than 32 peers makes no cached copies, however its peers are distributed over the trackers.

Trigger: 12 peers connect while two of three trackers are stopped. Those start again, and one peer downloads a rare package.
Expected: no other peer caches it (docs/internals/scheduler.md, "Cached copies"). In the control, the swarm has one tracker.
"""
from lib import IS_CONTROL

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster

PATH, COMMON_PATH = "pool/rare_1_all.deb", "pool/common_1_all.deb"
PACKAGE_SIZE, PEER_COUNT, OBSERVATION_S = 1_000_000, 12, 10


def check_promise():
    with start_cluster(tracker_count=1 if IS_CONTROL else 3) as cluster:
        cluster.publish_suite([("other", "1", 1000)])
        tracker, *other_trackers = cluster.trackers
        for other in other_trackers:
            other.stop_process()
        downloader, *others = peers = [cluster.spawn_peer() for _ in range(PEER_COUNT)]
        wait_until(lambda: tracker.get_status()["peer_count"] >= PEER_COUNT, "every peer has the first tracker", 60)
        for other in other_trackers:
            other.start_process()
        cluster.wait_for_voters()
        wait_until(lambda: tracker.get_status()["linked_tracker_count"] == len(other_trackers), "the trackers are linked")
        generation = cluster.publish_suite([("rare", "1", PACKAGE_SIZE), ("common", "1", 200_000)])
        for peer in reversed(peers):
            peer.wait_for_generation(generation)
            peer.fetch_file(COMMON_PATH)  # A request for a cached copy needs a neighbor.
        downloader.fetch_file(PATH)

        def count_copies():
            return sum(peer.get_status()["bytes_relayed"] >= PACKAGE_SIZE for peer in others)

        return not try_wait_until(count_copies, OBSERVATION_S, 0.5), f"cached copies: expected 0, actual {count_copies()}"


run_check(check_promise)
