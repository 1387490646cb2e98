#!/usr/bin/env python3
"""A replica that was stopped from a withdrawal until its expiry does not serve the withdrawn package.

Trigger: the replica is stopped. hello 1 is withdrawn and replaced, its retention of 3 generations ends, and the withdrawal expires.
Expected: once the replica is complete again, it answers 404, as the origin does. In the control it keeps running.
"""
from lib import IS_CONTROL

from lib.archive import compute_hash
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import fetch_url
from lib.replica import publish_version, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2, has_mirror=False, origin_arguments=["--retained-generations", "3"]) as cluster:
        origin, replica = cluster.origin, cluster.replicas[0]
        (path, content), = publish_version(cluster, 1).items()
        replica.wait_for_generation(origin.get_status()["generation"])
        wait_for_copies(cluster, 3)
        if not IS_CONTROL:
            replica.stop_process()
        origin.run_command("withdraw", path)
        for version in range(2, 7):
            publish_version(cluster, version)
        wait_until(lambda: origin.try_command("withdraw", "--expire", compute_hash(content)).returncode == 0, "the withdrawal has expired")
        if not IS_CONTROL:
            replica.start_process()
        replica.wait_for_generation(origin.get_status()["generation"])
        wait_for_copies(cluster, 3)
        status = wait_until(lambda: (answer := fetch_url(f"http://{replica.address}/{path}")[0]) != 503 and answer, "the replica answers", 60)
        return status == 404, f"{path}: expected status 404, actual {status}"


run_check(check_promise)
