#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: the origin stops after a healthy peer has switched to a new generation, and before a mirror or peer has a new package.
Expected: the upgrade succeeds; stock apt installs the mirror's version. The control's origin keeps running.
With --after-update, the origin stops after apt has got that generation's lists, and the swarm has two replicas.
"""
# variants: --after-update

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site(replica_count=2 if "--after-update" in sys.argv else 0) as site:
        site.publish_suite([("hello", "1", 20_000)])
        peer = site.start_peer()
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 20_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False))
        if "--after-update" in sys.argv:
            del machines["bookworm"]  # Each failure takes 20 s.
            for machine in machines.values():
                machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            site.cluster.origin.kill_process()
        results = {name: machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
