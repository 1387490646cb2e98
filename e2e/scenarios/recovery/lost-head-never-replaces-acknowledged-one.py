#!/usr/bin/env python3
"""After a joint restore, a lost head does not replace the archive that a later publish acknowledged.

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
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

IS_UPGRADED = "--upgraded" in sys.argv and not IS_CONTROL
BASE, RELEASE_PATH = [("base", "1", 5000)], "dists/stable/Release"


def check_promise():
    with create_cluster() as cluster:
        current_binary_path = cluster.binary_path
        cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"] if IS_UPGRADED else current_binary_path
        cluster.start_servers(has_mirror=False)
        cluster.publish_suite(BASE)
        backup_archive = cluster.directory / "backup-archive"
        cluster.archive_directory.rename(backup_archive)
        cluster.binary_path = current_binary_path
        for daemon in cluster.nodes:
            daemon.binary_path = current_binary_path
        backups = cluster.back_up_servers()
        replica = cluster.start_exporter()
        for version in range(4):
            lost_generation = cluster.publish_suite(BASE + [("hello", str(version), 5000)])
        replica.wait_for_status("exported_generation", lost_generation)
        replica.stop_process()

        cluster.restore_servers(backups)
        cluster.archive_directory = backup_archive
        generation = cluster.publish_suite(BASE + [("hello", "9", 5000)] if IS_CONTROL or IS_UPGRADED else None)
        replica.start_process()
        try_wait_until(lambda: cluster.trackers[0].get_status()["generation"] != generation or
                   replica.get_status()["generation"] == generation, 20)
        status, body = cluster.start_peer().fetch_response(RELEASE_PATH)
        is_served = body == (cluster.archive_directory / RELEASE_PATH).read_bytes()
        return is_served, (f"generation {generation} was acknowledged after {lost_generation}; a new peer answers {status} with "
                           f"{'it' if is_served else 'another archive'}; alerts: {sorted(cluster.list_alerts())}")


run_check(check_promise)
