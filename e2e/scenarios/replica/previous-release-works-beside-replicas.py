#!/usr/bin/env python3
"""Replicas start once all voters support them, and peers of release 0.2.1 ignore them.

Trigger: a replica is added while one voter runs release 0.2.1, and again after its upgrade.
Expected: the first attempt names that voter. After the second, a peer of release 0.2.1 follows a publish.
"""

import os

from lib.check import run_check
from lib.cluster import create_cluster
from lib.network import allocate_address
from lib.replica import publish_version


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False)
        voter, key_path = cluster.trackers[0], cluster.directory / "replica.key"
        voter.binary_path = os.environ["PKGSWARM_0_2_1_BINARY"]
        cluster.start_servers()
        peer = cluster.start_peer(binary_path=voter.binary_path)
        publish_version(cluster, 1)
        replica = cluster.create_replica("replica", allocate_address(), key_path)
        refusal = cluster.origin.try_command("roster", "add-replica", replica.address, "--key", key_path)
        if refusal.returncode != 1 or voter.address not in refusal.stderr:
            return False, f"exit code {refusal.returncode}: {refusal.stderr}"
        voter.stop_process()
        voter.binary_path = cluster.binary_path
        voter.start_process()
        replica.start_process()
        cluster.change_roster("add-replica", replica.address, "--key", key_path)
        (path, content), = publish_version(cluster, 2).items()
        status = cluster.origin.get_status()
        peer.wait_for_generation(status["generation"])
        return status["copy_count"] == 2 and peer.fetch_file(path) == content, f"{status['copy_count']} copies; {refusal.stderr}"


run_check(check_promise)
