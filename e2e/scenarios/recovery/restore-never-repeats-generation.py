#!/usr/bin/env python3
"""No generation is signed twice, and a lost head never replaces an acknowledged one.

Trigger: the origin and the trackers are restored while the only peer with the newest head is stopped.
With --snapshot the origin's backup is a file system snapshot from before the first publish.
Expected: the next generation is above the lost one. The control keeps the peer running.
"""
# variants: --snapshot
from lib import IS_CONTROL
import shutil
import sys
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import run_command

BASE, IS_SNAPSHOT = [("base", "1", 5000)], "--snapshot" in sys.argv


def revert_origin(origin, backup_directory):
    """Keeps the inode of the signing key, as a snapshot does."""
    origin.kill_process()
    run_command("find", origin.state_directory, "-mindepth", "1", "!", "-name", "signing.key", "-delete")
    shutil.copytree(backup_directory, origin.state_directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("signing.key"))


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        if not IS_SNAPSHOT:
            cluster.publish_suite(BASE)
        backups = cluster.back_up_servers()
        peer, lost_generation = cluster.start_peer(), cluster.publish_suite(BASE + [("first", "1", 5000)])
        peer.wait_for_status("generation", lost_generation)
        if not IS_CONTROL:
            peer.stop_process()
        if IS_SNAPSHOT:
            revert_origin(cluster.origin, backups.pop(cluster.origin))
        cluster.restore_servers(backups)
        generation = cluster.publish_suite(BASE + [("second", "1", 5000)])
        return generation > lost_generation, f"published generation {generation} after {lost_generation}"


run_check(check_promise)
