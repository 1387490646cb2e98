#!/usr/bin/env python3
"""The hook refuses a plain package that is withdrawn between its download and dpkg.

Trigger: a hook before pkgswarm's waits while the publisher withdraws alpha, which apt has in the plain form.
Expected: apt fails with the reason, and alpha stays at version 1. The control withdraws nothing.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.plain import locate_plain_file, start_plain_site
from lib.site import RELEASES

WAITING_HOOK = 'DPkg::Pre-Install-Pkgs:: "cat >/dev/null; touch /waiting; while [ -e /waiting ]; do sleep 0.05; done";\n'


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machines, package = [site.create_swarm_machine(release) for release in RELEASES], site.new_packages[0]
        processes = []
        for machine, _ in machines:
            machine.write_file("etc/apt/apt.conf.d/00-a-wait", WAITING_HOOK)
            processes.append(machine.start_script("apt-get -y upgrade"))
            wait_until((machine.root / "waiting").exists, "apt has downloaded the packages", 60)
            assert locate_plain_file(machine, package).stat().st_size > package.size, "alpha is not plain"
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", package.archive_path, "--reason", "broken")
        for (machine, peer), process in zip(machines, processes):
            wait_until(lambda: IS_CONTROL or package.sha256 in (peer.state_directory / "apt-withdrawn").read_text(), "withdrawal saved", 30)
            (machine.root / "waiting").unlink()
            output, version = process.communicate(timeout=60)[0], machine.get_installed_version("alpha")
            expected_version = "2" if IS_CONTROL else "1"
            if version != expected_version or not IS_CONTROL and 'withdrawn this file: "broken"' not in output:
                return False, f"{machine.release}: version: expected {expected_version}, actual {version}: {output[-200:]!r}"
        return True, f"alpha has version {expected_version}"


run_check(check_promise)
