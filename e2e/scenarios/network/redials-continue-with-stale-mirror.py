#!/usr/bin/env python3
"""One neighbor that reaches the servers ends a freeze, also after its restart.

Trigger: of the servers, two peers reach only a mirror that is no longer synchronized. They have sessions with each other
and with a third peer, through which they follow generations. That peer restarts and then switches.
Expected: both dial that past neighbor again, and follow it. In the control the mirror answers 503.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.node import FirewalledPeer, list_ports
from lib.process import run_command

TIMEOUT_S = 40


def check_promise():
    with start_cluster() as cluster:
        mirror = Mirror(cluster.directory / "stale-mirror")
        cluster.origin.run_command("roster", "add-mirror", mirror.url)
        cluster.write_file("pool/main/initial_1_amd64.deb", b"initial")
        generation = cluster.publish_archive()
        run_command("cp", "-a", cluster.archive_directory, mirror.directory)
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
        for peer in peers:
            peer.block_ports(list_ports(cluster.origin, *cluster.trackers))
        if IS_CONTROL:
            mirror.intercept = lambda handler: handler.send_content(503, b"")
        for peer in peers:
            tracker_address = peer.get_status().get("tracker_address")
            for tracker in cluster.trackers:
                if tracker.address == tracker_address:  # The restart closes the connection that the peer still has.
                    tracker.kill_process()
                    tracker.spawn_process()
            wait_until(lambda: not peer.get_status()["tracker_connected"], "tracker connection lost", 60)
        cluster.origin.kill_process()  # The restart closes the peers' connections to the origin.
        cluster.origin.spawn_process()
        wait_until(lambda: cluster.origin.get_status()["synchronized"], "origin synchronized", 60)
        assert publish_and_follow("before", 60), "the peers did not follow before the restart"
        neighbor.stop_process()
        neighbor.spawn_process()
        has_followed = publish_and_follow("after", TIMEOUT_S)
        states = [{name: node.get_status()[name] for name in ("generation", "neighbor_count")} for node in (neighbor, *peers)]
        return has_followed, f"the peers followed within {TIMEOUT_S} s: {has_followed}; the restarted neighbor and the peers have {states}"


run_check(check_promise)
