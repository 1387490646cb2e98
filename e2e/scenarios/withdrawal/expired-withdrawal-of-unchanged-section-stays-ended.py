#!/usr/bin/env python3
"""A withdrawn package does not return after its withdrawal has expired, also if its architecture has not changed since.

Trigger: default settings. bad 1 (arm64) is withdrawn and replaced. The next 40 publishes change only amd64, and the withdrawal expires.
A replica was stopped from before the withdrawal, and returns. With --restore, the replicas keep running, and the origin is
restored from a backup of its state directory that precedes the withdrawal.
Expected: every content server answers 404 for the package's path, and a new peer does not deliver it.
In the control, each publish also changes arm64.
"""
# variants: --restore
from lib import IS_CONTROL

import sys
import time

from lib.archive import MultiArchitectureArchive
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import fetch_url
from lib.replica import wait_for_copies

RESTORES_ORIGIN = "--restore" in sys.argv


def check_promise():
    with start_cluster(replica_count=2, has_mirror=False) as cluster:
        origin, replica, archive = cluster.origin, cluster.replicas[0], MultiArchitectureArchive(cluster.archive_directory)
        path = archive.add_package("bad", 1, "arm64", 50_000)
        content_hash = archive.hashes[path]
        archive.add_package("hello", 0)
        replica.wait_for_generation(cluster.publish_changes(archive))
        wait_for_copies(cluster, 3)
        if RESTORES_ORIGIN:
            origin.stop_process()
            backup_directory = origin.create_backup("backup")
            origin.start_process()
        else:
            replica.stop_process()
        origin.run_command("withdraw", path)
        archive.remove_package(path)
        archive.add_package("bad", 2, "arm64")
        for version in range(1, 41):
            for architecture in ("amd64", "arm64") if IS_CONTROL else ("amd64",):
                archive.add_package("hello", version, architecture)
            cluster.publish_changes(archive)
        wait_until(lambda: origin.try_command("withdraw", "--expire", content_hash).returncode == 0, "the withdrawal has expired")
        if RESTORES_ORIGIN:
            origin.kill_process()
            origin.restore_backup(backup_directory)
            origin.start_process()
        else:
            replica.start_process()
        archive.add_package("hello", 41)
        generation = cluster.publish_changes(archive)
        replica.wait_for_generation(generation)
        wait_for_copies(cluster, 3)
        peer = cluster.start_peer()
        peer.wait_for_generation(generation)
        time.sleep(3)
        statuses = {server.name: fetch_url(f"http://{server.address}/{path}")[0] for server in [origin, *cluster.replicas]}
        statuses["new peer"] = peer.fetch_response(path, 110)[0]
        return 200 not in statuses.values(), f"{path}: expected no status 200, actual {statuses}"


run_check(check_promise)
