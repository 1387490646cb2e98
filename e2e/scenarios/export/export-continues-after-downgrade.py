#!/usr/bin/env python3
"""O6, R9, E2: a held replica keeps its export current after a downgrade to 0.2.0.

Trigger: a key rotation and a withdrawal follow the hold, so that the exported state has no head. The replica is then
downgraded, and the withdrawal is undone.
Expected: the export has the package again, and is complete. The control omits the rotation.
"""
# expected-failure: the export is complete: False; .*the signed head of generation 1 is no longer known
from lib import IS_CONTROL

import os

from lib.cluster import wait_until
from lib.operations import is_reached, run_scenario

WITHDRAWN_PATH = "pool/bad_1_all.deb"
PACKAGES = [("bad", "1", 5000), ("good", "1", 5000)]


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive(PACKAGES)
    replica = swarm.start_replica()
    replica.wait_for_status("exported_generation", swarm.compute_generation(1))
    replica.run_command("hold")
    swarm.publish_archive([*PACKAGES, ("hello", "2", 5000)])
    if not IS_CONTROL:
        swarm.origin.stop_process()
        swarm.rotate_key().check_returncode()
        swarm.origin.start_process()
    swarm.publish_archive()
    swarm.origin.run_command("withdraw", WITHDRAWN_PATH)
    wait_until(lambda: not (replica.export_directory / WITHDRAWN_PATH).exists(), "the package has left the export")
    replica.wait_for_status("exported_generation", swarm.compute_generation(1))
    replica.stop_process()
    replica.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
    replica.start_process()
    swarm.origin.run_command("withdraw", "--undo", WITHDRAWN_PATH)
    holds = is_reached(lambda: (replica.export_directory / WITHDRAWN_PATH).exists() and
                       replica.get_status().get("exported_generation") == swarm.compute_generation(1), 20)
    return holds, f"the export is complete: {holds}; {replica.get_status().get('replica_error')}"


run_scenario(check_promise)
