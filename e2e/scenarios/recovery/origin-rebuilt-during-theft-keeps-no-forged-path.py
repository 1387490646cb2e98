#!/usr/bin/env python3
"""The recovery from a theft ends the thief's retired paths, also on an origin that took its records from the replicas.

Trigger: a holder of the signing key publishes and retires a package. The origin is then rebuilt from an earlier backup and the
replicas, and recovers from the theft with that backup. With --later-backup, the theft follows the rebuild, a publish and a new backup.
Expected: the origin answers 404 for that package, and with --later-backup serves it. The control deletes the copied record by hand.
"""
# variants: --later-backup
from lib import IS_CONTROL

import sys

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.replica import publish_version, wait_for_copies

IS_GENUINE = "--later-backup" in sys.argv


def check_promise():
    with start_cluster(replica_count=2, has_mirror=False) as cluster:
        origin = cluster.origin
        record_path = origin.state_directory / "published-entries"
        publish_version(cluster, 1)
        backup = cluster.back_up_origin()
        path, = publish_version(cluster, 2)
        publish_version(cluster, 3)
        wait_for_copies(cluster, 3)
        cluster.restore_origin(backup)
        wait_until(lambda: record_path.exists() and origin.request_path(path)[0] == 200, "the origin is rebuilt")
        if IS_GENUINE:
            publish_version(cluster, 4)
            backup = cluster.back_up_origin()
        origin.stop_process()
        (origin.state_directory / "state").write_bytes(backup["state"])
        if IS_CONTROL and not IS_GENUINE:
            record_path.unlink()
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        origin.start_process()
        publish_version(cluster, 5)
        status, expected_status = origin.request_path(path)[0], 200 if IS_GENUINE else 404
        return status == expected_status, f"{path}: expected status {expected_status}, actual {status}"


run_check(check_promise)
