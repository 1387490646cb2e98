#!/usr/bin/env python3
"""docs/reference/apt.md: a download from the swarm succeeds even if the machine's mirror would fail.

Trigger: the suite has Release and Release.gpg but no InRelease, and the machine's mirror answers 503. The peer is healthy.
Expected: the update succeeds through the peer.
--control publishes the suite with InRelease.
"""

from lib import IS_CONTROL

from lib.client import RELEASES, find_error, run_check, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)], is_detached=not IS_CONTROL)
        peer = site.start_peer()
        site.mirror.intercept = lambda handler: handler.send_content(503, b"Unavailable")
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        results = {machine: machine.run_script("apt-get update") for machine in machines}
        return any(machine.get_candidate("hello") != "1" for machine in machines), "; ".join(
            f"{machine.release}: candidate {machine.get_candidate('hello')}, exit code {result.returncode}, {find_error(result.output)}"
            for machine, result in results.items())


run_check(check_promise)
