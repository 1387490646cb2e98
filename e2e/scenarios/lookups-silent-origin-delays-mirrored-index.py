#!/usr/bin/env python3
"""G3: a silent origin does not delay the indexes that an idle mirror of the roster has.

Trigger: the trackers run and the mirror is current, but the origin is suspended before a new peer's first `apt update`.
Expected: the update ends within 6 s; the mirror alone needs under 1 s. The control's origin keeps running.
"""

from lib import IS_CONTROL

import signal
import time

from lib.apt import AptRoot, Mirror, write_suite
from lib.cluster import start_cluster
from lib.transfer import run_check

MAX_DURATION_S = 6


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        mirror.directory = cluster.archive_directory
        write_suite(cluster.archive_directory, [("hello", "1", 20_000)])
        generation = cluster.publish_archive()
        peer = cluster.start_peer()
        peer.wait_for_generation(generation)
        apt_root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {mirror.url} stable main\n")
        apt_root.enable_gateway(peer, mirror.url, check=True)
        if not IS_CONTROL:
            cluster.origin.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        result = apt_root.update_lists()
        duration_s = time.monotonic() - start_time
        return result.returncode == 0 and duration_s < MAX_DURATION_S, f"apt exited {result.returncode} after {duration_s:.1f} s"


run_check(check_promise)
