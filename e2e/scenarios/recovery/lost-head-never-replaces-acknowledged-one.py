#!/usr/bin/env python3
"""B8, B9, O3: after a joint restore, a lost head does not replace the archive that a later publish acknowledged.

Trigger: the origin and the trackers are restored while the only peer, which has later generations, is stopped.
The operator publishes the archive of the backup, which the origin acknowledges as unchanged. The peer returns.
With --upgraded the archive is a new one, and every node was upgraded from 4d16dda before the backup.
Expected: a new peer serves the archive of the last acknowledged publish.
The control publishes a new archive in a swarm that was never upgraded.
"""
# variants: --upgraded
from lib import IS_CONTROL
import os
import sys
from lib.operations import is_reached, run_scenario

IS_UPGRADED = "--upgraded" in sys.argv and not IS_CONTROL
BASE, RELEASE_PATH = [("base", "1", 5000)], "dists/stable/Release"


def check_promise(swarm):
    current_binary_path = swarm.binary_path
    swarm.binary_path = os.environ["PKGSWARM_0_2_BINARY"] if IS_UPGRADED else current_binary_path
    swarm.start_servers(has_mirror=False)
    swarm.publish_archive(BASE)
    backup_archive = swarm.directory / "backup-archive"
    swarm.archive_directory.rename(backup_archive)
    swarm.binary_path = current_binary_path
    for daemon in swarm.daemons:
        daemon.binary_path = current_binary_path
    backups = swarm.back_up_servers()
    replica = swarm.start_replica()
    for version in range(4):
        lost_generation = swarm.publish_archive(BASE + [("hello", str(version), 5000)])
    replica.wait_for_status("exported_generation", lost_generation)
    replica.stop_process()

    swarm.restore_servers(backups)
    swarm.archive_directory = backup_archive
    generation = swarm.publish_archive(BASE + [("hello", "9", 5000)] if IS_CONTROL or IS_UPGRADED else None)
    replica.start_process()
    is_reached(lambda: swarm.trackers[0].get_status()["generation"] != generation or
               replica.get_status()["generation"] == generation, 20)
    status, body = swarm.start_peer().fetch_file(RELEASE_PATH)
    is_served = body == (swarm.archive_directory / RELEASE_PATH).read_bytes()
    return is_served, (f"generation {generation} was acknowledged after {lost_generation}; a new peer answers {status} with "
                       f"{'it' if is_served else 'another archive'}; alerts: {sorted(swarm.list_alerts())}")


run_scenario(check_promise)
