#!/usr/bin/env python3
"""Restarts and failovers neither lose nor double the account.

Trigger: after each download, other nodes fail: the tracker that holds the peer's report, for good; the origin; the peer,
while its report waits at a tracker; and the peer after the origin has saved that report, so that it repeats it.
Expected: package_bytes is the sum of the downloads after each step. In the control nothing fails.
"""
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.report import compare_report

SIZES = [100_000 * 2 ** exponent for exponent in range(5)]


def check_promise():
    with start_cluster() as cluster:
        generation, peer = cluster.publish_suite([(f"p{size}", "1", size) for size in SIZES]), cluster.start_peer()
        peer.wait_for_generation(generation)

        def find_tracker():
            address = wait_until(lambda: peer.get_status().get("tracker_address"), "the peer has a tracker", 30)
            return next(tracker for tracker in cluster.trackers if tracker.address == address)

        def fetch_without_origin(path):
            """Returns once the tracker holds a report of the peer. That is the download's, or an earlier one that blocks it."""
            cluster.origin.kill_process()
            peer.fetch_file(path)
            wait_until(lambda: find_tracker().get_status()["pending_report_count"] > 0, "a report waits at the tracker", 20)

        def fail_origin(path):
            fetch_without_origin(path)
            cluster.origin.start_process()

        def fail_peer(path):
            fetch_without_origin(path)
            peer.stop_process()
            peer.start_process()
            cluster.origin.start_process()

        def repeat_saved_report(path):
            fetch_without_origin(path)
            peer.stop_process()
            cluster.origin.start_process()
            wait_until(lambda: not any(tracker.get_status()["pending_report_count"] for tracker in cluster.trackers), "saved", 20)
            cluster.origin.restart_process()
            assert '"sealed"' in (peer.state_directory / "usage.json").read_text(), "the peer has no report to repeat"
            peer.start_process()

        def fail_tracker(path):
            fetch_without_origin(path)
            find_tracker().kill_process()
            cluster.origin.start_process()

        # The peer stores every file first, so that it needs no origin later. The import delivers nothing to a client.
        peer.run_command("import", cluster.archive_directory)
        expected_bytes = 0
        for size, run_step in zip(SIZES, (fail_origin, fail_peer, repeat_saved_report, fail_tracker, peer.fetch_file)):
            (peer.fetch_file if IS_CONTROL else run_step)(f"pool/p{size}_1_all.deb")
            expected_bytes += size
            matches, observation = compare_report(cluster, {"package_bytes": expected_bytes}, 40)
            if not matches:
                return False, f"{run_step.__name__}: {observation}"
        cluster.origin.restart_process()
        return compare_report(cluster, {"package_bytes": expected_bytes, "online_peer_count": 1})


run_check(check_promise)
