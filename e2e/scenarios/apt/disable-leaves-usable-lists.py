#!/usr/bin/env python3
"""P6: after `pkgswarm apt disable` or the removal of the package, apt works with its mirror as without pkgswarm.

Trigger: apt updates through a healthy peer while its mirror lacks the newest publish. The user then runs `pkgswarm apt disable`,
as the package's prerm does, and `apt-get update && apt-get upgrade`. With --moved-lists, apt.conf sets Dir::State::lists.
Expected: the upgrade installs the mirror's version. The control omits the update through the peer.
"""
# variants: --moved-lists

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        peer = site.start_peer()
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        for machine in machines.values():
            if "--moved-lists" in sys.argv:
                (machine.root / "srv/lists/partial").mkdir(parents=True)
                machine.write_file("etc/apt/apt.conf.d/50lists", 'Dir::State::lists "/srv/lists";\n')
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 20_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False))
        for name, machine in machines.items():
            if not IS_CONTROL:
                machine.require_success("apt-get update --error-on=any")
            if name in RELEASES:
                machine.require_success("pkgswarm apt disable")
        results = {name: machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        is_broken = any(result.returncode or machines[name].get_installed_version("hello") != "2" for name, result in results.items())
        return not is_broken, "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
