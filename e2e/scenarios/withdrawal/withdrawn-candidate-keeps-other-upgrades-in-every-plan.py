#!/usr/bin/env python3
"""An installed package whose candidate is withdrawn stays at its version, and the other upgrades proceed.

Trigger: version 2 of `faulty` is withdrawn before the update, and
- by default, version 2 of `library` has "Breaks: faulty (<< 2)", and version 2 of `user` needs it;
- with --phased, it is a phased update, which apt-get defers for this machine, and unattended-upgrade does not;
- with --conflict, a full upgrade would remove `faulty`, but unattended-upgrade upgrades it.
Expected, on apt 2.6 and apt 3: the upgrade exits 0, `faulty` stays at 1, and `other` gets version 2.
The control withdraws the same file, but omits the field (Breaks, Phased-Update-Percentage, Conflicts).
"""
# variants: --phased --conflict
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

NAMES = ("faulty", "library", "user", "other")
if "--phased" in sys.argv:
    COMMAND, FIELDS = "unattended-upgrade", {"faulty": "Phased-Update-Percentage: 0\n"}
elif "--conflict" in sys.argv:
    COMMAND, FIELDS = "unattended-upgrade", {"library": "Conflicts: faulty\nPriority: required\n"}
else:
    COMMAND, FIELDS = "apt-get --yes dist-upgrade", {"library": "Breaks: faulty (<< 2)\n"}
FIELDS = {"user": "Depends: library (>= 2)\n", **({} if IS_CONTROL else FIELDS)}


def check_promise():
    with start_site() as site:
        site.publish_suite([(name, "1", 10) for name in NAMES])
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/machine-id", "0123456789abcdef0123456789abcdef\n")
            # apt includes every phased update in a chroot.
            machine.write_file("etc/apt/apt.conf.d/52origins",
                               'Unattended-Upgrade::Origins-Pattern { "archive=stable"; }; Dir::Bin::ischroot "/bin/false";\n')
            machine.require_success(f"apt-get update && apt-get --yes install {' '.join(NAMES)}")
        site.publish_suite([(name, "2", 10, "amd64", FIELDS.get(name, "")) for name in NAMES])
        site.cluster.origin.run_command("withdraw", "pool/main/faulty_2_amd64.deb")
        errors = []
        for machine in machines:
            result = machine.run_script(f"apt-get update && {COMMAND}")
            print(result.output)
            actual = (result.returncode, machine.get_installed_version("faulty"), machine.get_installed_version("other"))
            if actual != (0, "1", "2"):
                errors.append(f"{machine.release}: exit code, faulty and other: expected (0, '1', '2'), actual {actual}")
        return not errors, "; ".join(errors) or "the other upgrades proceeded"


run_check(check_promise)
