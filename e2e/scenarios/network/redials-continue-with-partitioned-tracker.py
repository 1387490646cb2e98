#!/usr/bin/env python3
"""One neighbor that reaches the servers ends a freeze, also after its restart.

Trigger: of the servers, two peers reach only a tracker that is partitioned from the others. They have sessions with each other
and with a third peer, through which they follow generations. That peer restarts and then switches.
Expected: both dial that past neighbor again, and follow it. In the control, only one of the two peers keeps running.
"""

from lib import IS_CONTROL

import subprocess
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.node import FirewalledPeer, list_ports
from lib.process import run_command

TIMEOUT_S = 40
TRACKER_GROUP_ID = 4000


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/main/initial_1_amd64.deb", b"initial")
        generation = cluster.publish_archive()
        neighbor = FirewalledPeer(cluster, "neighbor")
        peers = [FirewalledPeer(cluster, name, "--poll-interval", "4s") for name in ("first", "second")]
        nodes = [neighbor, *peers]
        for node in nodes:
            wait_until(lambda: node.get_status()["generation"] == generation and node.get_status()["reachable"], "peer reachable", 60)

        def share_new_files():
            paths = [f"pool/main/shared{index}-{time.monotonic_ns()}_1_amd64.deb" for index in range(2)]
            for path in paths:
                cluster.write_file(path, generate_content(path, 500_000))
            generation = cluster.publish_archive()
            for path, downloaders in zip(paths, (nodes, peers)):
                for node in downloaders:
                    wait_until(lambda: node.get_status()["generation"] == generation, "peer switched", 60)
                    node.fetch_file(path)
            return all(node.get_status()["bytes_from_peers"] > 0 for node in peers)

        def publish_and_follow(name, timeout_s):
            cluster.write_file(f"pool/main/{name}_1_amd64.deb", name.encode())
            generation = cluster.publish_archive()
            wait_until(lambda: neighbor.get_status()["generation"] == generation, "neighbor switched", 60)
            try:
                return wait_until(lambda: all(peer.get_status()["generation"] == generation for peer in peers), "peers switched", timeout_s)
            except TimeoutError:
                return False

        wait_until(share_new_files, "sessions opened", 60)
        partitioned_tracker, *other_trackers = cluster.trackers
        server_ports, tracker_port = list_ports(cluster.origin, *other_trackers), list_ports(partitioned_tracker)[0]
        for peer in peers:
            peer.block_ports(server_ports)
        partitioned_tracker.kill_process()
        partitioned_tracker.process = subprocess.Popen(partitioned_tracker.process.args, group=TRACKER_GROUP_ID,
                                                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(lambda: partitioned_tracker.get_status()["voting"], "tracker voting", 60)
        for tracker in other_trackers:  # The restart closes the connections that the peers still have.
            tracker.kill_process()
            tracker.spawn_process()
            wait_until(lambda: tracker.get_status()["voting"], "tracker voting", 60)
        for peer in peers:
            wait_until(lambda: peer.get_status().get("tracker_address") == partitioned_tracker.address
                       and peer.get_status()["tracker_connected"], "tracker connected", 90)
        run_command("nft", "-f", "-", input=(
            "table inet partition {\nchain output {\ntype filter hook output priority 0\n"
            f"meta skgid {TRACKER_GROUP_ID} tcp dport {{ {', '.join(map(str, server_ports))} }} reject with tcp reset\n"
            f"meta skgid {{ 0, {neighbor.group_id} }} tcp dport {tracker_port} reject with tcp reset\n}}\n}}\n"))
        cluster.origin.kill_process()  # The restart closes the peers' connections to the origin.
        cluster.origin.spawn_process()
        wait_until(lambda: cluster.origin.get_status()["synchronized"], "origin synchronized", 60)
        assert publish_and_follow("before", 60), "the peers did not follow before the restart"
        for peer in peers:  # A request for InRelease sends a ping, which otherwise follows after up to a minute.
            wait_until(lambda: peer.request_path("dists/stable/InRelease", 1) and peer.get_status().get("tracker_may_be_behind"),
                       "tracker_may_be_behind", 90)
        if IS_CONTROL:
            peers.pop().stop_process()
        neighbor.stop_process()
        neighbor.spawn_process()
        has_followed = publish_and_follow("after", TIMEOUT_S)
        states = [{name: node.get_status()[name] for name in ("generation", "neighbor_count", "tracker_connected")} for node in (neighbor, *peers)]
        return has_followed, f"the peers followed within {TIMEOUT_S} s: {has_followed}; the restarted neighbor and the peers have {states}"


run_check(check_promise)
