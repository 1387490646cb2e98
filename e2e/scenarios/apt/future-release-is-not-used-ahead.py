#!/usr/bin/env python3
"""P6: apt update succeeds on a machine whose clock is slow, if it does with the mirror alone.

Trigger: the swarm has a release file whose Date is 30 minutes after the machine's clock. The mirror has the previous one.
Expected: the update succeeds with the mirror's lists. In the control the Date has passed, and the lists are the swarm's.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        if not IS_CONTROL:
            site.archive.release_time = int(time.time()) + 1800
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False))
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        actual = {(machine.run_script("apt-get update").returncode, machine.get_candidate("hello")) for machine in machines}
        expected = {(0, "2" if IS_CONTROL else "1")}
        return actual == expected, f"exit code and candidate: expected {expected}, actual {actual}"


run_check(check_promise)
