"""Generations that only a stopped peer has after a restore of all servers."""

from lib.check import try_wait_until
from lib.cluster import Cluster

BASE_PACKAGES, RELEASE_PATH = [("base", "1", 5000)], "dists/stable/Release"
NEW_PACKAGES = [*BASE_PACKAGES, ("hello", "9", 5000)]


class LostHead:
    """Publishes four generations, and stops the exporting peer that has followed them."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.holder = cluster, cluster.start_exporter()
        for version in range(4):
            self.generation = cluster.publish_suite([*BASE_PACKAGES, ("hello", str(version), 5000)])
        self.holder.wait_for_status("exported_generation", self.generation)
        self.holder.stop_process()

    def check_return(self, acknowledged_generation: int) -> tuple[bool, str]:
        """Starts the holder, and checks that a new peer still serves the cluster's archive."""
        cluster = self.cluster
        self.holder.start_process()
        try_wait_until(lambda: cluster.trackers[0].get_status()["generation"] != acknowledged_generation or
                       self.holder.get_status()["generation"] == acknowledged_generation, 20)
        status, body = cluster.start_peer().fetch_response(RELEASE_PATH)
        is_served = body == (cluster.archive_directory / RELEASE_PATH).read_bytes()
        return is_served, (
            f"generation {acknowledged_generation} was acknowledged after {self.generation}; a new peer answers "
            f"{status} with {'it' if is_served else 'another archive'}; alerts: {sorted(cluster.list_alerts())}")
