#!/usr/bin/env python3
"""P7 (a client waits at most 1.25 times as long as with its idle mirror alone, plus 1 s).

Trigger: all trackers are paused, and a client requests a package of 100 kB that only the servers have.
Expected: the package arrives within 1.1 s. The control pauses no tracker.
"""
# needs-idle-host
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.stalls import StallMonitor, repeat_after_stall

TIME_LIMIT_S = 1.1


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        generation, peer = cluster.publish_suite([("hello", "1", 100_000)]), cluster.start_peer()
        peer.wait_for_generation(generation)
        peer.wait_for_status("tracker_connected", True)
        time.sleep(2)  # The peer ends its start.
        for tracker in [] if IS_CONTROL else cluster.trackers:
            tracker.pause_process()
        with StallMonitor() as monitor:
            start_time = time.monotonic()
            peer.fetch_file("pool/hello_1_all.deb")
            duration_s = time.monotonic() - start_time
        return duration_s <= TIME_LIMIT_S, f"wait: expected at most {TIME_LIMIT_S} s, actual {duration_s:.1f} s", monitor.has_stalled


run_check(lambda: repeat_after_stall(check_promise))
