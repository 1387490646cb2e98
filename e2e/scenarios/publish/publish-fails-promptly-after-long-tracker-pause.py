#!/usr/bin/env python3
"""PUB11: without a majority of the voters, `publish` fails in 10 to 15 s.

Trigger: one of three voters is paused during several publishes and a withdrawal. A second one is then killed.
Expected: the next publish fails within 17 s. In the control, the first voter is killed instead of paused.
"""
# needs-idle-host
from lib import IS_CONTROL

import signal
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.process import format_output
from lib.replica import publish_version


def check_promise():
    with start_cluster() as cluster:
        publish_version(cluster, 1)
        cluster.trackers[0].process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        for version in range(2, 20):
            publish_version(cluster, version)
        cluster.origin.run_command("withdraw", "pool/hello_3_all.deb")
        cluster.trackers[1].kill_process()
        cluster.write_archive([("hello", "20", 50_000)])
        start_time = time.monotonic()
        result = cluster.try_publish()
        duration_s = time.monotonic() - start_time
        return result.returncode == 1 and duration_s < 17, f"publish ended after {duration_s:.1f} s with {format_output(result)}"


run_check(check_promise)
