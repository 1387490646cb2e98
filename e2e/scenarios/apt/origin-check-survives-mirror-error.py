#!/usr/bin/env python3
"""P6: during an outage of the origin, an upgrade succeeds if it does with stock apt.

Trigger: the origin stops before a mirror or peer has a new package. apt's mirror answers the first request for InRelease with 503.
Expected: apt's candidate is the mirror's version, which it can download. The control's mirror has no error.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        pending_errors = []

        def intercept_request(handler):
            is_apt_release_request = "APT" in handler.headers.get("User-Agent", "") and handler.path.endswith("InRelease")
            return is_apt_release_request and pending_errors and handler.send_content(pending_errors.pop(), b"busy")

        site.publish_suite([("hello", "1", 1000)])
        peers = {release: site.start_peer() for release in RELEASES}
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release, peer in peers.items()}}
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        generation = site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False)
        for peer in peers.values():
            peer.wait_for_generation(generation)
        site.cluster.origin.kill_process()
        site.mirror.intercept, candidates = intercept_request, {}
        for name, machine in machines.items():
            pending_errors[:] = [] if IS_CONTROL else [503]
            machine.require_success("apt-get update --error-on=any")
            candidates[name] = machine.get_candidate("hello")
        return set(candidates.values()) == {"1"}, f"candidates {candidates}; no running server has version 2"


run_check(check_promise)
