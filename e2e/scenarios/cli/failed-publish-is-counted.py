#!/usr/bin/env python3
"""M2: failed_publish_total, on which the alert PkgswarmPublishFailed rests, counts the publishes that failed.

Trigger: two of three trackers are down at the origin's first start after a key rotation, so a publish fails.
Expected: failed_publish_total is 1. The control omits the rotation.
"""
from lib import IS_CONTROL
from lib.operations import run_scenario


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000)])
    swarm.origin.stop_process()
    if not IS_CONTROL:
        swarm.rotate_key().check_returncode()
    for tracker in swarm.trackers[1:]:
        tracker.stop_process()
    swarm.origin.start_process()
    exit_code = swarm.origin.try_command("publish", swarm.archive_directory).returncode
    failure_count = swarm.origin.get_status()["failed_publish_total"]
    return (exit_code, failure_count) == (1, 1), f"publish exited {exit_code}, and failed_publish_total is {failure_count}"


run_scenario(check_promise)
