#!/usr/bin/env python3
"""C5, O6: publish --keyring accepts a suite that apt accepts.

Trigger: the voters' clocks are two minutes behind. The origin's clock and the suite's Date are right.
Expected: publish --keyring succeeds, or its error names the clocks. In the control every clock is right.
"""
from lib import IS_CONTROL
import time
from lib.apt import SigningKey
from lib.core import set_clock_offset
from lib.operations import format_output, run_scenario


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    key = SigningKey(swarm.directory)
    swarm.publish_archive([("hello", "1", 5000)])
    for tracker in swarm.trackers:
        set_clock_offset(tracker.process, 0 if IS_CONTROL else -120)
    swarm.publish_archive([("hello", "2", 5000)])
    swarm.write_archive([("hello", "3", 5000)], release_time=time.time())
    key.sign_suite(swarm.archive_directory)
    result = swarm.origin.try_command("publish", "--keyring", key.keyring_path, swarm.archive_directory)
    return result.returncode == 0 or "clock" in result.stderr, f"publish of a suite with the current Date: {format_output(result)}"


run_scenario(check_promise)
