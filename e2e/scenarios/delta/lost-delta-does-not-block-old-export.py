#!/usr/bin/env python3
"""O6, O2, D4: peers of the previous release follow the swarm, and a publish repairs the loss of a delta.

Trigger: a swarm without mirrors publishes a delta. The origin then loses its disk, and is restored as the guide describes:
from swarm.toml, signing.key and state, with a publish of the unchanged archive.
Expected: a replica of the previous release reaches the current generation. The control sets --delta-threads 0.
"""

from lib import IS_CONTROL

import contextlib
import os
import shutil

from lib.cluster import start_cluster, wait_until
from lib.delta import build_version, publish_packages, restart_origin, run_check


def check_replica():
    with start_cluster() as cluster:
        origin = cluster.origin
        restart_origin(cluster, "--delta-threads", "0" if IS_CONTROL else "1")
        for version in "12":
            publish_packages(cluster, [build_version(cluster.directory, "package", version, 1_000_000, 100_000)])
        origin.kill_process()
        lost_directory = origin.state_directory.rename(cluster.directory / "lost")
        origin.state_directory.mkdir()
        for name in ("swarm.toml", "signing.key", "state"):
            shutil.copy(lost_directory / name, origin.state_directory)
        origin.start_process()
        cluster.publish_archive()
        cluster.publish_archive()
        cluster.binary_path = os.environ["PKGSWARM_0_1_BINARY"]
        replica = cluster.start_peer("--prefetch", "all")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: replica.get_status()["generation"] == origin.get_status()["generation"], "replica current", 60)
        origin_status, replica_status = origin.get_status(), replica.get_status()
        return replica_status["generation"] == origin_status["generation"], (
            f"the origin has generation {origin_status['generation']} with lost files "
            f"{[path[:30] for path in origin_status.get('lost_files', [])]}; the replica has generation "
            f"{replica_status['generation']} {replica_status.get('switch_error', '')[:50]}")


run_check(check_replica)
