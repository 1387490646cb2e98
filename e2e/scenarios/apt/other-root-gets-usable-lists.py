#!/usr/bin/env python3
"""P6: a peer never breaks apt for a machine without pkgswarm. HW12: on hold, `apt update` replaces later lists.

Trigger: the mirror lags, and the machine's apt updates another root with `-o Dir=/target`, as image builders do. The method
puts those lists ahead. /target has no pkgswarm, and its own apt does not replace them with the mirror's earlier ones.
Expected, on apt 2.6 and apt 3: update and installation succeed inside /target. The control omits `pkgswarm apt enable`.

With --hold, /target has lists from a mirror that is later than a new hold. The update hook reads `apt-config dump`, which lacks
the options of the running apt, so it examines the machine's own lists. The installation's hook examines those of /target.
Expected: after an update, the held version installs. The control also names that lists directory in apt.conf.d.
"""
# variants: --hold

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site

SETTINGS = {"Dir": "/target", "Dir::State::status": "/target/var/lib/dpkg/status", "DPkg::Options::": "--root=/target"}
COMMAND = "apt-get --yes " + " ".join(f"-o {name}={value}" for name, value in SETTINGS.items())


def install_package(release):
    with start_site() as site:
        generation = site.publish_suite([("hello", "1", 1000)])
        if "--hold" in sys.argv:
            site.archive.write_suite([("hello", "2", 1000)])
            site.synchronize_mirror()
        else:
            generation = site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False)
        peer = site.start_peer("--prefetch=off")
        peer.wait_for_generation(generation)
        machine, target = site.create_machine(release), site.create_machine(release)
        (machine.root / "target").mkdir()
        site.mount_file_system(machine.root / "target", "--rbind", target.root)
        if "--hold" in sys.argv or not IS_CONTROL:
            machine.enable_peer(peer)
        machine.require_success(f"{COMMAND} -o Acquire::pkgswarm::Timeout=20 update --error-on=any")
        if "--hold" not in sys.argv:
            return target.run_script("apt-get update --error-on=any && apt-get --yes install hello")
        peer.run_command("hold")
        if IS_CONTROL:
            machine.write_file("etc/apt/apt.conf.d/99target", 'Dir::State::lists "/target/var/lib/apt/lists";\n')
        return machine.run_script(f"{COMMAND} update --error-on=any && {COMMAND} install hello")


def check_promise():
    results = {release: install_package(release) for release in RELEASES}
    return not any(result.returncode for result in results.values()), "; ".join(
        f"{release}: exit code {result.returncode}, lists later than the hold: {'lists are later' in result.output}, "
        f"{find_error(result.output)[:110]}" for release, result in results.items())


run_check(check_promise)
