#!/usr/bin/env python3
"""A suite with an older Date than the published one is not published, because apt would silently ignore it.

Trigger: the clock of the origin's host, which also signs the suite, steps back by two days. The three voters'
clocks stay right. The next suite therefore has a Date that is two days before the published one.
Expected: publish refuses it and names the Date. In the control the same suite meets an origin with the right time.
With --all-clocks, the voters' clocks step back too. With --ahead, the step is forward, and publish must warn of the Date.
"""
# variants: --ahead --all-clocks

from lib import IS_CONTROL

import subprocess
import sys
import time

from lib.archive import MultiArchitectureArchive
from lib.check import run_check
from lib.clock import set_clock_offset
from lib.cluster import start_cluster

IS_AHEAD = "--ahead" in sys.argv
CLOCK_OFFSET_S = (2 if IS_AHEAD else -2) * 86400


def check_promise():
    with start_cluster() as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory)
        archive.date = int(time.time()) - 60
        archive.add_package("example", 1)
        generation = cluster.publish_changes(archive)

        for node in [cluster.origin, *(cluster.trackers if "--all-clocks" in sys.argv else [])]:
            set_clock_offset(node.process, 0 if IS_CONTROL else CLOCK_OFFSET_S)
        archive.date += CLOCK_OFFSET_S
        archive.add_package("example", 2)
        archive.write_suite()
        result = subprocess.run([cluster.binary_path, "publish", "--state-directory", cluster.origin.state_directory,
                                 cluster.archive_directory], text=True, capture_output=True, timeout=40)
        current_generation = cluster.origin.get_status()["generation"]
        if IS_AHEAD:
            return "is in the future" in result.stderr, f"messages for a future Date: {result.stderr.strip()[-150:]!r}"
        return current_generation == generation and "is older than the published" in result.stderr, (
            f"publish of an older Date exited {result.returncode}; generation {generation} is now {current_generation}; "
            f"messages: {result.stderr.strip()[-150:]!r}")


run_check(check_promise)
