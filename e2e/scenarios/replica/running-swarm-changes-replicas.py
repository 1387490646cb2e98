#!/usr/bin/env python3
"""P4: a change of the replicas needs a majority of the trackers, and a complete majority of the new set.

Trigger: a swarm with a retired file adds two replicas, loses both, and removes them.
Expected: the first replica is listed only once it has every file. No change is made without a tracker majority, or if
the origin would be the only complete copy of two. Without replicas, publishes work again.
"""

from lib.check import run_check
from lib.cluster import start_cluster
from lib.network import allocate_address
from lib.replica import list_unstored_paths, publish_version, wait_for_copies


def check_promise():
    with start_cluster() as cluster:
        origin = cluster.origin
        files = publish_version(cluster, 1) | publish_version(cluster, 2)
        key_paths = [cluster.directory / f"replica{index}.key" for index in range(2)]
        first, second = (cluster.create_replica(path.stem, allocate_address(), path) for path in key_paths)

        def list_addresses():
            return [replica["address"] for replica in origin.get_roster().get("replica", [])]

        refusal = origin.try_command("roster", "add-replica", first.address, "--key", key_paths[0])
        if refusal.returncode != 1 or list_addresses() or "start the replica" not in refusal.stderr:
            return False, f"a first replica that does not run gives {list_addresses()}: {refusal.stderr}"
        first.spawn_process()
        cluster.change_roster("add-replica", first.address, "--key", key_paths[0])
        if missing := list_unstored_paths(first, files):
            return False, f"the first replica is listed without {missing}"
        cluster.change_roster("add-replica", second.address, "--key", key_paths[1])
        second.start_process()
        files |= publish_version(cluster, 3)
        wait_for_copies(cluster, 3)
        if missing := list_unstored_paths(second, files):
            return False, f"the second replica counts without {missing}"

        for tracker in cluster.trackers[:2]:
            tracker.kill_process()
        without_trackers = origin.try_command("roster", "remove-replica", first.address)
        for tracker in cluster.trackers[:2]:
            tracker.start_process()
        cluster.wait_for_voters()
        first.kill_process()
        second.kill_process()
        without_copies = origin.try_command("roster", "remove-replica", first.address)
        if list_addresses() != [first.address, second.address] or "tracker" not in without_trackers.stderr or second.address not in without_copies.stderr:
            return False, f"the roster lists {list_addresses()}: {without_trackers.stderr}; {without_copies.stderr}"
        cluster.change_roster("remove-replica", first.address, second.address)
        cluster.write_archive([("hello", "4", 50_000)])
        copy_count = cluster.publish_once()["copy_count"]
        return not list_addresses() and copy_count == 1, f"the roster lists {list_addresses()}, and the publish has {copy_count} copies"


run_check(check_promise)
