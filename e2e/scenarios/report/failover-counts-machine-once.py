#!/usr/bin/env python3
"""A peer that moves to another tracker counts once toward the maximum of online machines.

Trigger: the tracker with the most peers is killed, and its port then accepts connections without an answer, so that the origin's
last count of that tracker outlasts the move of its peers.
Expected: max_online_peer_count is the number of peers, and the origin's status never shows more. The control kills no tracker.
"""
from lib import IS_CONTROL

import socket
import time

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.network import split_address
from lib.report import compare_report, get_report

PEER_COUNT, OBSERVATION_S = 4, 8


def check_promise():
    with start_cluster() as cluster:
        cluster.publish_suite([("hello", "1", 5000)])
        for _ in range(PEER_COUNT):
            cluster.start_peer()
        wait_until(lambda: get_report(cluster)["online_peer_count"] == PEER_COUNT, "every peer is online", 30)
        if not IS_CONTROL:
            address = max(get_report(cluster)["trackers"], key=lambda tracker: tracker["peer_count"])["address"]
            killed = next(tracker for tracker in cluster.trackers if tracker.address == address)
            killed.kill_process()
            with socket.create_server(split_address(address)):
                wait_until(lambda: sum(tracker.get_status()["peer_count"] for tracker in cluster.trackers if tracker != killed) == PEER_COUNT,
                           "every peer has another tracker", 30)
                end_time = time.monotonic() + OBSERVATION_S
                while time.monotonic() < end_time:
                    if (online_count := cluster.origin.get_status()["report"]["online_peer_count"]) > PEER_COUNT:
                        return False, f"online_peer_count in the status: expected at most {PEER_COUNT}, actual {online_count}"
                    time.sleep(0.2)
                get_report(cluster)
        return compare_report(cluster, {"online_peer_count": PEER_COUNT, "max_online_peer_count": PEER_COUNT})


run_check(check_promise)
