#!/usr/bin/env python3
"""After the origin's clock is corrected, a suite with the right Date replaces one that apt rejects as a future one.

Trigger: the clock of the origin's host, which also signs the suite, is two days ahead for 30 hours, with a publish
every six hours. The voters' clocks are right throughout. The origin's clock is then corrected.
Expected: publish refuses the right Date and names --allow-older-date, with which it accepts it.
In the control the clock is corrected after six hours.
"""
from lib import IS_CONTROL
import time
from lib.check import run_check
from lib.clock import set_clock_offset
from lib.cluster import create_cluster
from lib.process import format_output

HOUR_S = 3600
CLOCK_ERROR_H = 48


def publish_at(cluster, elapsed_h, clock_error_h, *flags):
    for tracker in cluster.trackers:
        set_clock_offset(tracker.process, elapsed_h * HOUR_S)
    origin_offset_s = (elapsed_h + clock_error_h) * HOUR_S
    set_clock_offset(cluster.origin.process, origin_offset_s)
    cluster.write_archive([("hello", f"1.{elapsed_h}", 5000)], release_time=time.time() + origin_offset_s)
    return cluster.origin.try_command("publish", *flags, cluster.archive_directory)


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)])
        correction_time_h = 6 if IS_CONTROL else 30
        for elapsed_h in range(0, correction_time_h, 6):
            result = publish_at(cluster, elapsed_h, CLOCK_ERROR_H)
            assert result.returncode == 0, format_output(result)
        result = publish_at(cluster, correction_time_h, 0)
        if result.returncode == 0 or '--allow-older-date "stable"' not in result.stderr:
            return False, f"publish without the flag: {format_output(result, 450)}"
        result = publish_at(cluster, correction_time_h, 0, "--allow-older-date", "stable")
        return result.returncode == 0, f"publish after the correction: {format_output(result, 450)}"


run_check(check_promise)
