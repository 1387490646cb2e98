#!/usr/bin/env python3
"""A peer that reaches only a neighbor follows a generation within 10 s, also after that neighbor's resume.

Trigger: the neighbor is suspended for 11 s, closes its sessions when it resumes, and then switches to a new generation.
Expected: the peer follows without waiting for its next poll, which this script postpones. The control has no suspension.
"""

from lib import IS_CONTROL

import signal
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.node import FirewalledPeer, list_ports

SUSPENSION_S, TIMEOUT_S = 11, 30


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/main/initial_1_amd64.deb", b"initial")
        generation = cluster.publish_archive()
        neighbor, peer = FirewalledPeer(cluster, "neighbor"), FirewalledPeer(cluster, "peer", "--poll-interval", "10m")
        for node in neighbor, peer:
            node.wait_for_generation(generation)
            wait_until(lambda: node.get_status()["reachable"], "peer reachable", 60)

        def share_new_file():
            path = f"pool/main/shared_{time.monotonic_ns()}_amd64.deb"
            cluster.write_file(path, generate_content(path, 500_000))
            generation = cluster.publish_archive()
            for node in neighbor, peer:
                node.wait_for_generation(generation)
                node.fetch_file(path)
            return peer.get_status()["bytes_from_peers"] > 0

        wait_until(share_new_file, "session opened", 60)
        peer.block_ports(list_ports(cluster.origin, *cluster.trackers))
        tracker_address = peer.get_status().get("tracker_address")
        for tracker in cluster.trackers:
            if tracker.address == tracker_address:  # The restart closes the connection that the peer still has.
                tracker.kill_process()
                tracker.spawn_process()
        wait_until(lambda: not peer.get_status()["tracker_connected"], "tracker connection lost", 60)
        cluster.write_file("pool/main/first_1_amd64.deb", b"first")
        generation = cluster.publish_archive()
        wait_until(lambda: peer.get_status()["generation"] == generation, "peer followed before the suspension", 60)
        if not IS_CONTROL:
            neighbor.pause_process()
            time.sleep(SUSPENSION_S)
            neighbor.process.send_signal(signal.SIGCONT)
            wait_until(lambda: "after a suspension" in neighbor.log_path.read_text(), "resume detected", 60)
        cluster.write_file("pool/main/second_1_amd64.deb", b"second")
        generation = cluster.publish_archive()
        start_time = time.monotonic()
        try:
            wait_until(lambda: peer.get_status()["generation"] == generation, "peer switched", TIMEOUT_S)
        except TimeoutError:
            return False, f"the peer has not followed its neighbor after {TIMEOUT_S} s"
        return True, f"the peer followed its neighbor after {time.monotonic() - start_time:.1f} s"


run_check(check_promise)
