#!/usr/bin/env python3
"""After a state restore, a replica catches up from its export without a server.

Trigger: a key rotation and a withdrawal follow the hold, so that the exported state has no head. The state directory
is then replaced with a backup from before the hold, while no server runs.
Expected: the replica shows the exported generation. The control omits the rotation.
"""
from lib import IS_CONTROL

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster

WITHDRAWN_PATH = "pool/bad_1_all.deb"
PACKAGES = [("bad", "1", 5000), ("good", "1", 5000)]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite(PACKAGES)
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        replica.stop_process()
        backup_directory = replica.create_backup("backup")
        replica.start_process()
        generation = cluster.publish_suite([*PACKAGES, ("hello", "1", 5000)])
        replica.wait_for_status("exported_generation", generation)
        replica.run_command("hold")
        cluster.publish_suite([*PACKAGES, ("hello", "2", 5000)])
        if not IS_CONTROL:
            cluster.origin.stop_process()
            cluster.rotate_key().check_returncode()
            cluster.origin.start_process()
        cluster.publish_suite()
        cluster.origin.run_command("withdraw", WITHDRAWN_PATH)
        wait_until(lambda: not (replica.export_directory / WITHDRAWN_PATH).exists(), "the package has left the export")
        replica.wait_for_status("exported_generation", generation)
        for daemon in cluster.nodes:
            daemon.stop_process()
        replica.restore_backup(backup_directory)
        replica.start_process()
        holds = try_wait_until(lambda: replica.get_status().get("exported_generation") == generation, 20)
        status = replica.get_status()
        return holds, f"the replica shows generation {status['generation']}, and its export {generation}; {status.get('replica_error')}"


run_check(check_promise)
