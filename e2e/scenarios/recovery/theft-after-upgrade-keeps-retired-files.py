#!/usr/bin/env python3
"""The recovery from a theft keeps the files that release 0.2 published, and ends the thief's.

Trigger: an origin of 4d16dda publishes three generations and is upgraded. A thief publishes a package, and the origin follows.
The key is rotated with '--offline --stolen'. With --after-precaution, a rotation with only '--stolen' and a publish precede that.
Expected: the origin and a new peer serve the three packages, and not the thief's. The control uses only the current release.
"""
# variants: --after-precaution
from lib import IS_CONTROL
import os
import shutil
import sys
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.network import allocate_address
from lib.node import Node

PATHS = [f"pool/hello_{version}_all.deb" for version in "123"] + ["pool/forged_1_all.deb"]


def check_promise():
    with create_cluster() as cluster:
        current_binary_path = cluster.binary_path
        if not IS_CONTROL:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin = cluster.origin
        for version in "123":
            cluster.publish_suite([("hello", version, 5000)])
        origin.stop_process()
        origin.binary_path = cluster.binary_path = current_binary_path
        for tracker in cluster.trackers:
            tracker.stop_process()
            tracker.binary_path = current_binary_path
            tracker.start_process().wait_for_status("voting", True)
        backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES)
        thief, thief_archive = Node(cluster, "thief", "origin", allocate_address()), cluster.directory / "thief-archive"
        thief.restore_backup(backup_directory)
        cluster.write_archive([("forged", "1", 5000)], thief_archive)
        thief.start_process().run_command("publish", thief_archive)
        thief.kill_process()
        origin.start_process().wait_for_status("synchronized", True)
        origin.stop_process()
        if "--after-precaution" in sys.argv:
            cluster.rotate_key("--stolen").check_returncode()
            origin.start_process()
            cluster.publish_suite([("hello", "4", 5000)])
            origin.stop_process()
        else:
            shutil.copy(backup_directory / "state", origin.state_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        origin.start_process()
        cluster.publish_suite([("hello", "5", 5000)])
        statuses = [[node.fetch_response(path)[0] for path in PATHS] for node in (origin, cluster.start_peer())]
        return statuses == [[200, 200, 200, 404]] * 2, f"the origin and a new peer answer {statuses} for {PATHS}"


run_check(check_promise)
