#!/usr/bin/env python3
"""A package whose withdrawal has expired stays unavailable by its path after a restore of the origin and a recovery from a theft.

Trigger: default settings, two replicas. The origin is backed up whole. hello 1 is withdrawn, 33 publishes follow, and the withdrawal expires.
The origin is restored from the backup, and gets `rotate-key --offline --stolen`. The trackers and the replicas keep running.
Expected: the origin and the replicas answer 404. The control rotates without flags.
"""
# expected-failure: actual \[200
from lib import IS_CONTROL

import time

from lib.archive import compute_hash
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import fetch_url
from lib.replica import publish_version, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        origin = cluster.origin
        (path, content), = publish_version(cluster, 1).items()
        wait_for_copies(cluster, 3)
        origin.stop_process()
        backup_directory = origin.create_backup("backup")
        origin.start_process()
        origin.run_command("withdraw", path)
        for version in range(2, 35):
            publish_version(cluster, version)
        wait_until(lambda: origin.try_command("withdraw", "--expire", compute_hash(content)).returncode == 0, "the withdrawal has expired")
        publish_version(cluster, 35)
        origin.kill_process()
        origin.restore_backup(backup_directory)
        cluster.rotate_key(*(() if IS_CONTROL else ("--offline", "--stolen"))).check_returncode()
        origin.start_process()
        publish_version(cluster, 36)
        time.sleep(4)
        statuses = [fetch_url(f"http://{server.address}/{path}")[0] for server in [origin, *cluster.replicas]]
        return statuses == [404] * 3, f"{path} at the origin and the replicas: expected [404, 404, 404], actual {statuses}"


run_check(check_promise)
