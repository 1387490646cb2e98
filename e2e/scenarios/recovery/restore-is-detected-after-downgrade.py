#!/usr/bin/env python3
"""After a joint restore, a lost head does not replace the archive that a later publish acknowledged.

Trigger: the servers are upgraded from 4d16dda and backed up. The origin is downgraded to the previous release and publishes. "cp -a" then restores
the backups over the existing files, while the only peer is stopped. The current release publishes a new archive, and the
peer returns with later generations.
Expected: a new peer serves the archive of the last acknowledged publish. The control omits the downgrade.
"""
from lib import IS_CONTROL

import os
import time

from lib.check import run_check
from lib.cluster import create_cluster
from lib.losthead import BASE_PACKAGES, NEW_PACKAGES, LostHead
from lib.process import run_command


def check_promise():
    with create_cluster() as cluster:
        current_binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        cluster.start_servers(has_mirror=False)
        cluster.publish_suite(BASE_PACKAGES)
        cluster.binary_path = current_binary_path
        for daemon in cluster.nodes:
            daemon.binary_path = current_binary_path
        backups = cluster.back_up_servers()
        cluster.origin.stop_process()
        backups[cluster.origin] = cluster.origin.create_backup("upgraded-backup")
        if not IS_CONTROL:
            cluster.origin.binary_path = os.environ["PKGSWARM_RELEASED_BINARY"]
        cluster.origin.start_process()
        lost_head = LostHead(cluster)
        # The origin compares the time of the restore with that of its head, in whole seconds.
        time.sleep(2)

        for server in backups:
            server.kill_process()
        for server, backup_directory in backups.items():
            run_command("cp", "-a", f"{backup_directory}/.", server.state_directory)
        cluster.origin.binary_path = current_binary_path
        cluster.start_servers()
        generation = cluster.publish_suite(NEW_PACKAGES)
        return lost_head.check_return(generation)


run_check(check_promise)
