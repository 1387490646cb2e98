#!/usr/bin/env python3
"""P6: the peer's release is preferred only if it verifies "with that source's keyring where apt verifies it".

Trigger: the source is named with --archive-url, has no trusted=yes, and has a detached signature. The machine has no lists.
The swarm's newest Release is signed with a key that the machine lacks; the mirror still has the earlier, valid one.
Expected, on apt 2.6 and apt 3: the update succeeds with the mirror's lists. The control uses InRelease.
"""
from lib import IS_CONTROL

from lib.archive import SigningKey
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 10)], is_detached=not IS_CONTROL)
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        (site.cluster.directory / "new-key").mkdir()
        site.archive.key = SigningKey(site.cluster.directory / "new-key")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 10)], synchronizes_mirror=False, is_detached=not IS_CONTROL))
        results = {}
        for machine in machines:
            result = machine.run_script("apt-get update --error-on=any")
            print(result.output)
            results[machine.release] = (result.returncode, machine.get_candidate("hello"))
        return set(results.values()) == {(0, "1")}, f"exit code and candidate: expected (0, '1'), actual {results}"


run_check(check_promise)
