#!/usr/bin/env python3
"""MON9, MON10: `doctor` predicts the publish, and names the real cause.

Trigger: the origin and the trackers are restored from backups, and a peer supplies a newer head, but not its arm64 section. All trackers vote.
Expected: `doctor` does not say that no majority answers and that a publish fails, because the next one succeeds.
In the control the peer has the whole index.
"""
from lib import IS_CONTROL

import time

from lib.archive import MultiArchitectureArchive
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory)

        def publish_version(version):
            for architecture in archive.architectures:
                archive.add_package("hello", version, architecture)
            return cluster.publish_changes(archive)

        publish_version(1)
        backups = cluster.back_up_servers()
        peer = cluster.start_peer("--architecture", "amd64", *(("--architecture", "arm64") if IS_CONTROL else ()))
        peer.wait_for_generation(generation := publish_version(2))
        cluster.restore_servers(backups)
        wait_until(lambda: all(tracker.get_status()["voting"] for tracker in cluster.trackers), "all trackers vote", 90)
        wait_until(lambda: all(tracker.get_status()["generation"] == generation for tracker in cluster.trackers), "later head", 90)

        def list_failures():
            return [line for line in cluster.origin.try_command("doctor").stdout.splitlines() if line.startswith("failure  trackers")]

        time.sleep(15)
        try_wait_until(lambda: not list_failures(), 60)
        failures = list_failures()
        cluster.publish_once()
        return not failures, f"doctor's failures of the trackers before a publish that succeeds: expected [], actual {failures}"


run_check(check_promise)
