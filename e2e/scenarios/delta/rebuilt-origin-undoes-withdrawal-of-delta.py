#!/usr/bin/env python3
"""`withdraw --undo` also ends the withdrawal of a file's deltas, after the loss of the origin's disk too.

Trigger: a package with a late delta is withdrawn. The origin is then restored on an empty disk, and the withdrawal is undone.
Expected: no hash stays withdrawn. The control does not restore the origin.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.delta import pause_workers, publish_packages, wait_for_late_deltas
from lib.package import build_version
from lib.replica import wait_for_copies


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        base, target = (build_version(cluster.directory, "hello", version, 2_000_000, 50_000) for version in "12")
        publish_packages(cluster, [base])
        with pause_workers(cluster.origin):
            assert publish_packages(cluster, [target])["pending_delta_count"] == 1
        wait_for_late_deltas(cluster)
        cluster.origin.run_command("withdraw", target.archive_path)
        assert cluster.origin.get_status()["withdrawn_count"] > 1, "the delta is not withdrawn"
        if not IS_CONTROL:
            cluster.restore_origin(cluster.back_up_origin())
            cluster.publish_archive()
            wait_for_copies(cluster, 3)
        cluster.origin.run_command("withdraw", "--undo", target.sha256)
        withdrawn_count = cluster.origin.get_status()["withdrawn_count"]
        return withdrawn_count == 0, f"withdrawn hashes: expected 0, actual {withdrawn_count}"


run_check(check_promise)
