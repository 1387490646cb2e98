#!/usr/bin/env python3
"""One neighbor that reaches the servers ends a freeze, also after its restart.

Trigger: of the servers, two peers reach only a tracker that is partitioned from the others. They have sessions with each other
and with a third peer, through which they follow generations. That peer restarts and then switches.
Expected: both dial that past neighbor again, and follow it. In the control, only one of the two peers keeps running.
"""

from lib import IS_CONTROL

import subprocess

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.neighbors import NeighborGroup
from lib.node import list_ports
from lib.process import run_command

TRACKER_GROUP_ID = 4000


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/main/initial_1_amd64.deb", b"initial")
        generation = cluster.publish_archive()
        group = NeighborGroup(cluster, generation)
        partitioned_tracker, *other_trackers = cluster.trackers
        server_ports, tracker_port = list_ports(cluster.origin, *other_trackers), list_ports(partitioned_tracker)[0]
        for peer in group.peers:
            peer.block_ports(server_ports)
        partitioned_tracker.kill_process()
        partitioned_tracker.process = subprocess.Popen(partitioned_tracker.process.args, group=TRACKER_GROUP_ID,
                                                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(lambda: partitioned_tracker.get_status()["voting"], "tracker voting", 60)
        for tracker in other_trackers:  # The restart closes the connections that the peers still have.
            tracker.kill_process()
            tracker.spawn_process()
            wait_until(lambda: tracker.get_status()["voting"], "tracker voting", 60)
        for peer in group.peers:
            wait_until(lambda: peer.get_status().get("tracker_address") == partitioned_tracker.address
                       and peer.get_status()["tracker_connected"], "tracker connected", 90)
        run_command("nft", "-f", "-", input=(
            "table inet partition {\nchain output {\ntype filter hook output priority 0\n"
            f"meta skgid {TRACKER_GROUP_ID} tcp dport {{ {', '.join(map(str, server_ports))} }} reject with tcp reset\n"
            f"meta skgid {{ 0, {group.neighbor.group_id} }} tcp dport {tracker_port} reject with tcp reset\n}}\n}}\n"))
        cluster.origin.kill_process()  # The restart closes the peers' connections to the origin.
        cluster.origin.spawn_process()
        wait_until(lambda: cluster.origin.get_status()["synchronized"], "origin synchronized", 60)
        assert group.publish_and_follow("before", 60), "the peers did not follow before the restart"
        for peer in group.peers:  # A request for InRelease sends a ping, which otherwise follows after up to a minute.
            wait_until(lambda: peer.request_path("dists/stable/InRelease", 1) and peer.get_status().get("tracker_may_be_behind"),
                       "tracker_may_be_behind", 90)
        if IS_CONTROL:
            group.peers.pop().stop_process()
        return group.check_neighbor_restart()


run_check(check_promise)
