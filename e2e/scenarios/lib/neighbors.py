"""Two peers that follow generations through a third one, their neighbor."""

import time

from lib.archive import generate_content
from lib.check import try_wait_until, wait_until
from lib.cluster import Cluster
from lib.node import FirewalledPeer, list_ports

FOLLOW_TIMEOUT_S = 40


class NeighborGroup:
    """Starts the three peers, and returns once they have sessions with each other."""

    def __init__(self, cluster: Cluster, generation: int) -> None:
        self.cluster, self.neighbor = cluster, FirewalledPeer(cluster, "neighbor")
        self.peers = [FirewalledPeer(cluster, name, "--poll-interval", "4s") for name in ("first", "second")]
        for node in self.nodes:
            node.wait_for_status("generation", generation, 60)
            node.wait_for_status("reachable", True, 60)
        wait_until(self.share_new_files, "sessions opened", 60)

    @property
    def nodes(self) -> list[FirewalledPeer]:
        return [self.neighbor, *self.peers]

    def share_new_files(self) -> bool:
        paths = [f"pool/main/shared{index}-{time.monotonic_ns()}_1_amd64.deb" for index in range(2)]
        for path in paths:
            self.cluster.write_file(path, generate_content(path, 500_000))
        generation = self.cluster.publish_archive()
        for path, downloaders in zip(paths, (self.nodes, self.peers)):
            for node in downloaders:
                node.wait_for_status("generation", generation, 60)
                node.fetch_file(path)
        return all(peer.get_status()["bytes_from_peers"] > 0 for peer in self.peers)

    def block_servers(self) -> None:
        """Separates the two peers from the origin and the trackers. Their sessions with the origin stay open."""
        for peer in self.peers:
            peer.block_ports(list_ports(self.cluster.origin, *self.cluster.trackers))
        for peer in self.peers:
            tracker_address = peer.get_status().get("tracker_address")
            for tracker in self.cluster.trackers:
                if tracker.address == tracker_address:  # The restart closes the connection that the peer still has.
                    tracker.kill_process()
                    tracker.spawn_process()
            peer.wait_for_status("tracker_connected", False, 60)

    def publish_and_follow(self, name: str, timeout_s: float) -> bool:
        """Returns whether the peers have a new generation within timeout_s after the neighbor."""
        self.cluster.write_file(f"pool/main/{name}_1_amd64.deb", name.encode())
        generation = self.cluster.publish_archive()
        self.neighbor.wait_for_status("generation", generation, 60)
        return bool(try_wait_until(
            lambda: all(peer.get_status()["generation"] == generation for peer in self.peers), timeout_s))

    def check_neighbor_restart(self) -> tuple[bool, str]:
        self.neighbor.stop_process()
        self.neighbor.spawn_process()
        has_followed = self.publish_and_follow("after", FOLLOW_TIMEOUT_S)
        fields = "generation", "neighbor_count", "tracker_connected"
        states = [{field: node.get_status()[field] for field in fields} for node in self.nodes]
        return has_followed, (f"the peers followed within {FOLLOW_TIMEOUT_S} s: {has_followed}; "
                              f"the restarted neighbor and the peers have {states}")
