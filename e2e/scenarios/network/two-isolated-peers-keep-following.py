#!/usr/bin/env python3
"""Peers that reach only neighbors follow generations, also after a restart of the neighbor that reaches the servers.

Trigger: two peers reach no server. They have sessions with each other and with a third peer, which restarts and then switches.
Expected: both dial that past neighbor again, and follow it. In the control, only one of the two peers keeps running.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.neighbors import NeighborGroup


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/main/initial_1_amd64.deb", b"initial")
        generation = cluster.publish_archive()
        group = NeighborGroup(cluster, generation)
        group.block_servers()
        assert group.publish_and_follow("before", 60), "the peers did not follow before the restart"
        cluster.origin.kill_process()  # The restart closes the peers' sessions with the origin.
        cluster.origin.spawn_process()
        if IS_CONTROL:
            group.peers.pop().stop_process()
        return group.check_neighbor_restart()


run_check(check_promise)
