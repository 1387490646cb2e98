#!/usr/bin/env python3
"""An acknowledged generation survives a restart of the origin.

Trigger: the origin's disk is full, and its catalog has a head that its state file lacks, as after a failed write.
Expected: the origin starts, and serves that generation. The control's disk has space.
"""
from lib import IS_CONTROL

import subprocess

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import move_to_small_disk


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        origin = cluster.origin
        move_to_small_disk(origin, "32m")
        cluster.publish_suite([("hello", "1", 5000)])
        previous_state = (origin.state_directory / "state").read_bytes()
        cluster.publish_suite([("hello", "2", 5000)])
        origin.stop_process()
        (origin.state_directory / "state").write_bytes(previous_state)
        if not IS_CONTROL:
            subprocess.run(["cp", "/dev/zero", origin.state_directory / "filler"], capture_output=True)
        origin.spawn_process()
        expected = (cluster.archive_directory / "dists/stable/Release").read_bytes()
        is_served = try_wait_until(lambda: not origin.is_running or origin.fetch_file("dists/stable/Release") == expected, 30)
        return is_served and origin.is_running, f"the origin runs: {origin.is_running}; {origin.find_log_lines('')[-1]}"


run_check(check_promise)
