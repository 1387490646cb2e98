#!/usr/bin/env python3
"""After a joint restore, a lost head does not replace the archive that a later publish acknowledged.

Trigger: the servers were upgraded from 4d16dda, and no peer of that release ever existed. They are restored from backups
with "rsync -a --delete", which skips the unchanged swarm.toml and signing.key, while the only peer is stopped.
The operator publishes a new archive, and the peer returns with later generations.
With --overwrite, "cp -a" restores the backups over the existing files, which keeps their inodes. --inplace makes rsync do so.
Expected: a new peer serves the archive of the last acknowledged publish. The control restores into empty directories.
"""
# variants: --overwrite --inplace
from lib import IS_CONTROL

import os
import sys
import time

from lib.check import run_check
from lib.cluster import create_cluster
from lib.losthead import BASE_PACKAGES, NEW_PACKAGES, LostHead
from lib.process import run_command

RESTORE_COMMAND = ("cp", "-a") if "--overwrite" in sys.argv else ("rsync", "-a", "--checksum", "--delete")
if "--inplace" in sys.argv:
    RESTORE_COMMAND += ("--inplace",)


def check_promise():
    with create_cluster() as cluster:
        current_binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        cluster.start_servers(has_mirror=False)
        cluster.publish_suite(BASE_PACKAGES)
        cluster.binary_path = current_binary_path
        for daemon in cluster.nodes:
            daemon.binary_path = current_binary_path
        backups = cluster.back_up_servers()
        lost_head = LostHead(cluster)
        # The origin compares the time of the restore with that of its head, in whole seconds.
        time.sleep(2)

        if IS_CONTROL:
            cluster.restore_servers(backups)
        else:
            for server in backups:
                server.kill_process()
            for server, backup_directory in backups.items():
                run_command(*RESTORE_COMMAND, f"{backup_directory}/.", server.state_directory)
            cluster.start_servers()
        generation = cluster.publish_suite(NEW_PACKAGES)
        return lost_head.check_return(generation)


run_check(check_promise)
