#!/usr/bin/env python3
"""`pkgswarm apt disable` leaves no plain package, but keeps those that a running apt is about to install.

Trigger: a hook disables pkgswarm between the download and dpkg, as the package's prerm may. On another machine, apt stops
before dpkg, and the user disables pkgswarm. Expected: the upgrade succeeds, and the other machine's cache is empty.
The control runs `apt-get clean` instead of the user's command.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import CACHE_PATH, start_plain_site
from lib.site import RELEASES


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        for release in RELEASES:
            machine, _ = site.create_swarm_machine(release)
            result = machine.run_script("apt-get -y -o 'DPkg::Pre-Install-Pkgs::=pkgswarm apt disable' upgrade")
            if (forms := site.describe_forms(machine)) != ["plain"] * 2 or result.returncode:
                return False, f"{release}: expected an upgrade from plain packages, actual {forms}: {result.output[-200:]!r}"
        machine, _ = site.create_swarm_machine(RELEASES[0])
        forms, result = site.run_until_dpkg(machine, "apt-get -y upgrade")
        assert forms == ["plain"] * 2, result.output
        machine.require_success("apt-get clean" if IS_CONTROL else "pkgswarm apt disable")
        names = [path.name for path in (machine.root / CACHE_PATH).rglob("*.deb*")]
        return not names, f"files in apt's cache: expected none, actual {names}"


run_check(check_promise)
