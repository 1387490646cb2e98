#!/usr/bin/env python3
"""P4: a replica counts only while it durably has every live and retained file.

Trigger: a replica returns with a backup of its disk, or with --empty with a new one, while the other replica is down.
The replica's own downloads fetch no retired file. Its power is cut, and the origin is killed, at the acknowledgement.
Expected: its disk has the files of all generations, and it serves their paths without the origin.
"""
# variants: --empty

import shutil
import sys

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.disk import Disk
from lib.replica import list_unserved_paths, list_unstored_paths, publish_version, wait_for_copies


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False, replica_count=2)
        replica, other = cluster.replicas
        replica.state_directory.parent.rmdir()
        with Disk(replica.state_directory.parent, 256 << 20) as disk:
            cluster.start_servers()
            files = publish_version(cluster, 1)
            wait_for_copies(cluster, 3)
            replica.stop_process()
            backup_directory = replica.create_backup("backup")
            replica.start_process()
            files |= publish_version(cluster, 2) | publish_version(cluster, 3)
            wait_for_copies(cluster, 3)
            other.kill_process()
            replica.kill_process()
            shutil.rmtree(replica.state_directory) if "--empty" in sys.argv else replica.restore_backup(backup_directory)
            replica.spawn_process()
            files |= publish_version(cluster, 4)
            cluster.origin.kill_process()
            disk.cut_power(replica)
            unstored = list_unstored_paths(replica, files)
            replica.start_process()
            try_wait_until(lambda: not list_unserved_paths(replica, files), 30)
            unserved = list_unserved_paths(replica, files)
            replica.kill_process()
            return not unstored and not unserved, f"not stored: {unstored}; not served: {unserved}"


run_check(check_promise)
