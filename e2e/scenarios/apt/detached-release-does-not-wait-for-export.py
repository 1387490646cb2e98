#!/usr/bin/env python3
"""P7: while a peer with `--prefetch all` must switch generations, apt uses its mirror after 2.4 s.

Trigger: the suite has Release and Release.gpg but no InRelease, and the machine's replica is still copying. The mirror is healthy.
Expected: `apt-get update` ends within 45 s. It takes 102 s.
--control signs the suite with InRelease.
"""

from lib import IS_CONTROL

import subprocess

from lib.check import run_check, wait_until
from lib.site import start_site

TIMEOUT_S = 45


def check_promise():
    with start_site() as site:
        site.publish_suite([("large", "1", 100_000_000), ("hello", "1", 1000)], is_detached=not IS_CONTROL)
        peer = site.cluster.spawn_peer("--max-download-rate=3Mbit/s", "--prefetch", "all")
        wait_until(peer.get_status, "peer has started")
        machine = site.create_machine("trixie").enable_peer(peer)
        try:
            result = machine.run_script("apt-get update --error-on=any", TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return False, f"apt-get update has not ended after {TIMEOUT_S} s"
        return result.returncode == 0, f"apt-get update: exit code {result.returncode} after {result.duration_s:.0f} s"


run_check(check_promise)
