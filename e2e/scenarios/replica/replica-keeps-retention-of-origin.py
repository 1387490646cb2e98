#!/usr/bin/env python3
"""A replica keeps a retired file as long as the origin does, and no longer.

Trigger: the origin retains 10 generations and the replica's own setting is 1. The replica collects after 20 publishes.
Expected: it deletes the first version, and serves each version that the origin retains by its path.
"""

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.replica import list_unserved_paths, list_unstored_paths, publish_version

PUBLISH_COUNT, RETAINED_COUNT = 20, 10


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False, replica_count=1, origin_arguments=[f"--retained-generations={RETAINED_COUNT}", "--delta-threads=0"])
        replica, = cluster.replicas
        replica.arguments += ("--retained-generations=1",)
        cluster.start_servers()
        versions = []
        for version in range(PUBLISH_COUNT):
            versions.append(publish_version(cluster, version, 5000))
            replica.wait_for_generation(cluster.origin.get_status()["generation"])
        is_collected = try_wait_until(lambda: list_unstored_paths(replica, versions[0]), 75)
        cluster.origin.kill_process()
        unserved = [path for files in versions[-RETAINED_COUNT - 1:] for path in list_unserved_paths(replica, files)]
        return is_collected and not unserved, f"the expired file is deleted: {bool(is_collected)}; not served: {unserved}"


run_check(check_promise)
