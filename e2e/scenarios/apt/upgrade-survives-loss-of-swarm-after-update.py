#!/usr/bin/env python3
"""P6: an upgrade succeeds with pkgswarm if it does with stock apt, also if the swarm disappears after the update.

Trigger: apt gets the lists of a generation that its mirror lacks, the only content server stops, and apt upgrades without
another update.
Expected, on apt 3: the upgrade succeeds. The control's origin keeps running.
"""
# expected-failure: run 'apt update' and try again
from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        machine = site.create_machine("trixie")
        machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "0";\n')
        peer = site.start_peer()
        machine.enable_peer(peer)
        site.publish_suite([("hello", "2", 20_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False))
        machine.update_until_candidate("hello", "3")
        if not IS_CONTROL:
            site.cluster.origin.kill_process()
        result = machine.run_script("apt-get --yes upgrade")
        return result.returncode == 0, f"exit code {result.returncode}, {find_error(result.output)}"


run_check(check_promise)
