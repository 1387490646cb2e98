#!/usr/bin/env python3
"""B8, C9, O3: after a joint restore, a lost head does not replace the archive that a later publish acknowledged.

Trigger: the servers are upgraded from 4d16dda and backed up. The origin is downgraded to f16bded and publishes. "cp -a" then restores
the backups over the existing files, while the only peer is stopped. The current release publishes a new archive, and the
peer returns with later generations.
Expected: a new peer serves the archive of the last acknowledged publish. The control omits the downgrade.
"""
from lib import IS_CONTROL
import os
import time
from lib.cluster import run_command
from lib.operations import is_reached, run_scenario

BASE, RELEASE_PATH = [("base", "1", 5000)], "dists/stable/Release"


def check_promise(swarm):
    current_binary_path, swarm.binary_path = swarm.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
    swarm.start_servers(has_mirror=False)
    swarm.publish_archive(BASE)
    swarm.binary_path = current_binary_path
    for daemon in swarm.daemons:
        daemon.binary_path = current_binary_path
    backups = swarm.back_up_servers()
    swarm.origin.stop_process()
    backups[swarm.origin] = swarm.origin.create_backup("upgraded-backup")
    if not IS_CONTROL:
        swarm.origin.binary_path = os.environ["PKGSWARM_RELEASED_BINARY"]
    swarm.origin.start_process()
    replica = swarm.start_replica()
    for version in range(4):
        lost_generation = swarm.publish_archive(BASE + [("hello", str(version), 5000)])
    replica.wait_for_status("exported_generation", lost_generation)
    replica.stop_process()
    # The origin compares the time of the restore with that of its head, in whole seconds.
    time.sleep(2)

    for server in backups:
        server.kill_process()
    for server, backup_directory in backups.items():
        run_command("cp", "-a", f"{backup_directory}/.", server.state_directory)
    swarm.origin.binary_path = current_binary_path
    swarm.start_servers()
    generation = swarm.publish_archive(BASE + [("hello", "9", 5000)])
    replica.start_process()
    is_reached(lambda: swarm.trackers[0].get_status()["generation"] != generation or
               replica.get_status()["generation"] == generation, 20)
    status, body = swarm.start_peer().fetch_file(RELEASE_PATH)
    is_served = body == (swarm.archive_directory / RELEASE_PATH).read_bytes()
    return is_served, (f"generation {generation} was acknowledged after {lost_generation}; a new peer answers {status} with "
                       f"{'it' if is_served else 'another archive'}; alerts: {sorted(swarm.list_alerts())}")


run_scenario(check_promise)
