#!/usr/bin/env python3
"""After a joint restore, a lost head does not replace the archive that a later publish acknowledged.

Trigger: the servers are upgraded from 4d16dda and backed up; no peer of that release ever existed. The origin is stopped,
and a second origin publishes and is lost. "cp -a" restores the backups over the existing files while the only peer is
stopped. The first origin publishes a new archive, and the peer returns with later generations.
With --keys, the origin gets only the three files of the guide, from a tar backup made after "init".
With --rsync there is one origin, and "rsync -r --inplace --delete" restores backups that precede the upgrade.
Expected: a new peer serves the archive of the last acknowledged publish. The control restores into empty directories.
"""
# variants: --keys --rsync
from lib import IS_CONTROL

import os
import sys
import time

from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.losthead import BASE_PACKAGES, NEW_PACKAGES, LostHead
from lib.node import Node
from lib.process import run_command

USES_RSYNC = "--rsync" in sys.argv
RESTORE_COMMAND = ("rsync", "-r", "--inplace", "--delete") if USES_RSYNC else ("cp", "-a")


def check_promise():
    with create_cluster() as cluster:
        current_binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        cluster.start_servers(has_mirror=False)
        tar_path = cluster.directory / "origin-backup.tar"
        run_command("tar", "-cf", tar_path, "-C", cluster.origin.state_directory, *BACKUP_FILE_NAMES)
        cluster.publish_suite(BASE_PACKAGES)
        cluster.binary_path = current_binary_path
        for daemon in cluster.nodes:
            daemon.binary_path = current_binary_path
        backups, first_origin = cluster.back_up_servers(), cluster.origin
        if not USES_RSYNC:
            first_origin.stop_process()
            first_origin.create_backup("second", BACKUP_FILE_NAMES)
            cluster.origin = Node(cluster, "second", "origin", first_origin.address).start_process()
        lost_head = LostHead(cluster)
        cluster.origin.kill_process()
        cluster.origin = first_origin
        # The origin compares the time of the restore with that of its head, in whole seconds.
        time.sleep(2)

        if IS_CONTROL:
            cluster.restore_servers(backups)
        else:
            for server in backups:
                server.kill_process()
            for server, backup_directory in backups.items():
                if server is first_origin and "--keys" in sys.argv:
                    run_command("tar", "-xf", tar_path, "-C", server.state_directory)
                else:
                    run_command(*RESTORE_COMMAND, f"{backup_directory}/.", server.state_directory)
            cluster.start_servers()
        generation = cluster.publish_suite(NEW_PACKAGES)
        return lost_head.check_return(generation)


run_check(check_promise)
