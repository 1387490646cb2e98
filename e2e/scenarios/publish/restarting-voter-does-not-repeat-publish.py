#!/usr/bin/env python3
"""A publish needs only a majority of the voters.

Trigger: in a swarm of one year, the trackers restart together. Two stay up, and the third then restarts every 4 s.
The operator publishes 400 MB.
Expected: the publish is acknowledged after one wait for the number clock.
With --control the third tracker stays up too.
"""
from lib import IS_CONTROL
import subprocess
import time
from lib.archive import generate_content
from lib.check import run_check
from lib.clock import set_clock_offset
from lib.cluster import create_cluster

BASE, SWARM_AGE_S, RESTART_INTERVAL_S = [("base", "1", 5000)], 365 * 86400, 4
MAX_WAIT_COUNT = 1


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0", "--log-level", "debug"))
        cluster.publish_suite(BASE)
        for tracker in cluster.trackers:
            tracker.kill_process()
        cluster.origin.kill_process()
        cluster.start_servers()
        for daemon in cluster.nodes:
            set_clock_offset(daemon.process, SWARM_AGE_S)
        for index in range(400):
            (cluster.archive_directory / f"pool/image{index}").write_bytes(generate_content(index, 1_000_000))
        tracker, log_offset = cluster.trackers[2], cluster.origin.log_path.stat().st_size

        def count_waits():
            return cluster.origin.log_path.read_bytes()[log_offset:].count(b"for the clock to pass")

        start_time = restart_time = time.monotonic()
        publish = subprocess.Popen([cluster.binary_path, "publish", "--state-directory", cluster.origin.state_directory,
                                    cluster.archive_directory], stdout=subprocess.DEVNULL)
        while publish.poll() is None and count_waits() <= MAX_WAIT_COUNT:
            if not IS_CONTROL and time.monotonic() - restart_time > RESTART_INTERVAL_S:
                tracker.kill_process()
                set_clock_offset(tracker.start_process().process, SWARM_AGE_S)
                restart_time = time.monotonic()
            time.sleep(0.1)
        assert not publish.returncode, f"publish exited {publish.returncode}"
        return publish.returncode == 0, (
            f"after {time.monotonic() - start_time:.0f} s the publish is {'unfinished' if publish.returncode is None else 'acknowledged'}, "
            f"and has started {count_waits()} waits for the clock")


run_check(check_promise)
