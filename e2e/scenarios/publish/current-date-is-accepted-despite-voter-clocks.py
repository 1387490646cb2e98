#!/usr/bin/env python3
"""Publish --keyring accepts a suite that apt accepts.

Trigger: the voters' clocks are two minutes behind. The origin's clock and the suite's Date are right.
Expected: publish --keyring succeeds, or its error names the clocks. In the control every clock is right.
"""
from lib import IS_CONTROL
import time
from lib.archive import SigningKey
from lib.check import run_check
from lib.clock import set_clock_offset
from lib.cluster import create_cluster
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        key = SigningKey(cluster.directory)
        cluster.publish_suite([("hello", "1", 5000)])
        for tracker in cluster.trackers:
            set_clock_offset(tracker.process, 0 if IS_CONTROL else -120)
        cluster.publish_suite([("hello", "2", 5000)])
        cluster.write_archive([("hello", "3", 5000)], release_time=time.time())
        key.sign_suite(cluster.archive_directory)
        result = cluster.origin.try_command("publish", "--keyring", key.keyring_path, cluster.archive_directory)
        return result.returncode == 0 or "clock" in result.stderr, f"publish of a suite with the current Date: {format_output(result)}"


run_check(check_promise)
