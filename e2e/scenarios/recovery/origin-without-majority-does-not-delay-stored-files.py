#!/usr/bin/env python3
"""Without a tracker majority, a restored origin still delivers the files that its store has.

Trigger: the origin is restored from a backup of the previous generation, while two of three trackers are stopped.
A peer has sharing = "lan". One client asks it for the nine newest packages, and a second client for 30 that the backup has.
Expected: those 30 packages arrive within 15 s. With --control nobody asks for the newest packages.
"""
from lib import IS_CONTROL
import collections
import time
from lib.check import run_check
from lib.cluster import create_cluster
from lib.httpclient import PipelinedClient

NEW_PACKAGES = [(f"new{index}", "1", 5000) for index in range(9)]
STORED_PACKAGES = [(f"stored{index}", "1", 500_000) for index in range(30)]
LIMIT_S = 15


def list_paths(packages):
    return [f"pool/{name}_{version}_all.deb" for name, version, _ in packages]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        origin, peer = cluster.origin, cluster.start_peer("--sharing", "lan")
        cluster.publish_suite(STORED_PACKAGES)
        origin.stop_process()
        backup_directory = origin.create_backup("backup")
        origin.start_process()
        peer.wait_for_status("generation", cluster.publish_suite(STORED_PACKAGES + NEW_PACKAGES))
        origin.stop_process()
        for tracker in cluster.trackers[1:]:
            tracker.kill_process()
        origin.restore_backup(backup_directory)
        origin.start_process()
        if not IS_CONTROL:
            new_client = PipelinedClient(peer.http_address, list_paths(NEW_PACKAGES))
        time.sleep(3)
        start_time, client = time.monotonic(), PipelinedClient(peer.http_address, list_paths(STORED_PACKAGES), LIMIT_S)
        status_counts = collections.Counter()
        while status_counts.total() < len(STORED_PACKAGES) and time.monotonic() - start_time < LIMIT_S:
            status_counts[client.read_response()[0]] += 1
        duration_s = time.monotonic() - start_time
        if not IS_CONTROL:
            new_client.close()
        return status_counts[200] == len(STORED_PACKAGES) and duration_s < LIMIT_S, (
            f"after {duration_s:.1f} s, the {len(STORED_PACKAGES)} stored packages have the status counts {dict(status_counts)}")


run_check(check_promise)
