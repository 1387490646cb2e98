#!/usr/bin/env python3
"""failed_publish_total, on which the alert PkgswarmPublishFailed rests, counts the publishes that failed.

Trigger: two of three trackers are down at the origin's first start after a key rotation, so a publish fails.
Expected: failed_publish_total is 1. The control omits the rotation.
"""
from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import create_cluster


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)])
        cluster.origin.stop_process()
        if not IS_CONTROL:
            cluster.rotate_key().check_returncode()
        for tracker in cluster.trackers[1:]:
            tracker.stop_process()
        cluster.origin.start_process()
        exit_code = cluster.origin.try_command("publish", cluster.archive_directory).returncode
        failure_count = cluster.origin.get_status()["failed_publish_total"]
        return (exit_code, failure_count) == (1, 1), f"publish exited {exit_code}, and failed_publish_total is {failure_count}"


run_check(check_promise)
