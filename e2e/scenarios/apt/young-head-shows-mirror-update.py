#!/usr/bin/env python3
"""G1: apt decides what it would without pkgswarm.

Trigger: apt's mirror has a suite that the swarm lacks, and the head is younger than --mirror-check-interval (5 minutes).
Expected: the candidate is the mirror's version. The control uses stock apt.
"""
# expected-failure: candidate: expected 2, actual 1

from lib import IS_CONTROL

from lib.client import run_check, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, machine = site.start_peer(), site.create_machine("trixie")
        if not IS_CONTROL:
            machine.enable_peer(peer)
        site.archive.write_suite([("hello", "2", 1000)])
        site.synchronize_mirror()
        result, version = machine.run_script("apt-get update --error-on=any"), machine.get_candidate("hello")
        return version != "2", f"exit code {result.returncode}; candidate: expected 2, actual {version}"


run_check(check_promise)
