#!/usr/bin/env python3
"""An origin that knows a later generation does not serve the release file of an earlier one, as a replica does not.

Trigger: the origin is restored from a backup of its whole state directory, while two of three trackers are down.
It learns the acknowledged head from the third, from the replicas and from the archive.
Expected: 503, or the acknowledged release file. In the control, the trackers run.
"""

from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.cluster import start_cluster

PATH = "dists/stable/Release"


def check_promise():
    with start_cluster(replica_count=2, has_mirror=True) as cluster:
        origin = cluster.origin
        cluster.publish_suite([("hello", "1", 1000)])
        earlier_release = origin.fetch_file(PATH)
        origin.stop_process()
        backup_directory = origin.create_backup("backup")
        origin.start_process()
        cluster.publish_suite([("hello", "2", 1000)])
        acknowledged_release, acknowledged_state = origin.fetch_file(PATH), origin.fetch_file(".pkgswarm/state")
        origin.kill_process()
        for tracker in [] if IS_CONTROL else cluster.trackers[1:]:
            tracker.kill_process()
        origin.restore_backup(backup_directory)
        origin.start_process()
        wait_until(lambda: origin.fetch_response(".pkgswarm/state")[1] == acknowledged_state, "the origin knows the later head", 60)
        status, body = origin.fetch_response(PATH)
        return status == 503 or body == acknowledged_release, (
            f"after the restore: status {status}, is the earlier release file: {body == earlier_release}")


run_check(check_promise)
