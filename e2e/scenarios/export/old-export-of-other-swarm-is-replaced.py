#!/usr/bin/env python3
"""A replica replaces the tree of another swarm.

Trigger: a replica of 4d16dda exports generation 3. A replica of a new swarm at generation 1 takes over the directory.
Expected: the export shows generation 1 of the new swarm. In the control the current release writes the first tree.
"""
from lib import IS_CONTROL

import os

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        for version in "123":
            generation = cluster.publish_suite([("earlier", version, 5000)])
        earlier_replica = cluster.start_exporter(binary_path=None if IS_CONTROL else os.environ["PKGSWARM_0_2_BINARY"])
        earlier_replica.wait_for_status("exported_generation", generation)
        for daemon in cluster.nodes:
            daemon.stop_process()
        export_directory = earlier_replica.export_directory
        with create_cluster() as new_cluster:
            new_cluster.start_servers(origin_arguments=("--delta-threads", "0"))
            generation = new_cluster.publish_suite([("later", "1", 5000)])
            replica = new_cluster.start_peer("--prefetch", "all", "--export-directory", export_directory)
            try_wait_until(lambda: replica.get_status().get("exported_generation") == generation, 40)
            names = [path.name for path in export_directory.glob("pool/*")]
        return names == ["later_1_all.deb"], f"exported packages: {names}"


run_check(check_promise)
