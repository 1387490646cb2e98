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

from lib.check import run_check
from lib.cluster import create_cluster
from lib.losthead import BASE_PACKAGES, NEW_PACKAGES, LostHead

IS_UPGRADED = "--upgraded" in sys.argv and not IS_CONTROL


def check_promise():
    with create_cluster() as cluster:
        current_binary_path = cluster.binary_path
        cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"] if IS_UPGRADED else current_binary_path
        cluster.start_servers(has_mirror=False)
        cluster.publish_suite(BASE_PACKAGES)
        backup_archive = cluster.directory / "backup-archive"
        cluster.archive_directory.rename(backup_archive)
        cluster.binary_path = current_binary_path
        for daemon in cluster.nodes:
            daemon.binary_path = current_binary_path
        backups = cluster.back_up_servers()
        lost_head = LostHead(cluster)

        cluster.restore_servers(backups)
        cluster.archive_directory = backup_archive
        generation = cluster.publish_suite(NEW_PACKAGES if IS_CONTROL or IS_UPGRADED else None)
        return lost_head.check_return(generation)


run_check(check_promise)
