#!/usr/bin/env python3
"""E6: a replica replaces the tree of another swarm.

Trigger: a replica of 4d16dda exports generation 3. A replica of a new swarm at generation 1 takes over the directory.
Expected: the export shows generation 1 of the new swarm. In the control the current release writes the first tree.
"""
from lib import IS_CONTROL

import os

from lib.operations import Swarm, is_reached, run_scenario


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    for version in "123":
        generation = swarm.publish_archive([("earlier", version, 5000)])
    earlier_replica = swarm.start_replica(binary_path=None if IS_CONTROL else os.environ["PKGSWARM_0_2_BINARY"])
    earlier_replica.wait_for_status("exported_generation", generation)
    for daemon in swarm.daemons:
        daemon.stop_process()
    (swarm.directory / "new").mkdir()
    new_swarm, export_directory = Swarm(swarm.directory / "new"), earlier_replica.export_directory
    try:
        new_swarm.start_servers(origin_arguments=("--delta-threads", "0"))
        generation = new_swarm.publish_archive([("later", "1", 5000)])
        replica = new_swarm.start_peer("--prefetch", "all", "--export-directory", export_directory)
        is_reached(lambda: replica.get_status().get("exported_generation") == generation, 40)
    finally:
        swarm.daemons += new_swarm.daemons
    names = [path.name for path in export_directory.glob("pool/*")]
    return names == ["later_1_all.deb"], f"exported packages: {names}"


run_scenario(check_promise)
