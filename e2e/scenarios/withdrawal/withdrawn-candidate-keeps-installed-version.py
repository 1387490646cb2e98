#!/usr/bin/env python3
"""A package whose upgrade needs a withdrawn file stays at its version, and the other upgrades proceed.

Trigger: the candidate of `faulty` is withdrawn, and an intermediate version exists. Its installed version needs the installed
`library`. The candidate of `meta` needs a new package, which is withdrawn too.
Expected, on apt 2.6 and apt 3: a full upgrade changes only `other`, and removes nothing. An explicit request fails with the reason.
The pins then end: by an undo, and with --later by a later version, even without the hook. With --stopped, the peer misses the undo.
With --disable, they end by `apt disable`, and with --remove by the package's removal.
The control withdraws nothing.
"""
# variants: --later --stopped --disable --remove

from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

NAMES = ("faulty", "library", "meta", "other")
WITHDRAWN_PATHS = ("pool/main/faulty_1%3a3_amd64.deb", "pool/main/kernel-2_1_all.deb")
UPGRADE_COMMAND = "apt-get update --error-on=any && apt-get --yes dist-upgrade"


def list_packages(version, kernel_name):
    return [("faulty", f"1:{version}", 10, "amd64", f"Depends: library (= {version})\n"),
            ("library", version, 10, "amd64", "Priority: required\n"), ("other", version, 10),
            ("meta", version, 10, "all", f"Depends: {kernel_name}\n"), (kernel_name, "1", 10, "all")]


def check_promise():
    with start_site() as site:
        origin, first_packages = site.cluster.origin, list_packages("1", "kernel-1")
        site.publish_suite(first_packages)
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]

        def run_everywhere(script, expected):
            for machine in machines:
                result = machine.run_script(script)
                actual = [machine.get_installed_version(name) for name in NAMES]
                if (result.returncode, actual) != (0, expected):
                    errors.append(f"{machine.release}: {script}: expected {expected}, actual {actual}: {result.output[-300:]!r}")

        def expect_refusal(script):
            for machine in machines:
                if "withdrawn this file" not in (output := machine.run_script(script).output):
                    errors.append(f"{machine.release}: {script}: expected the reason, actual {output[-300:]!r}")

        errors = []
        run_everywhere(f"apt-get update && apt-get --yes install {' '.join(NAMES)}", ["1:1", "1", "1", "1"])
        site.publish_suite([*first_packages, ("faulty", "1:2", 10), *list_packages("3", "kernel-2")])
        if IS_CONTROL:
            run_everywhere(UPGRADE_COMMAND, ["1:3", "3", "3", "3"])
            return not errors, "; ".join(errors)
        origin.run_command("withdraw", *WITHDRAWN_PATHS)
        for _ in range(2):  # The second update must not depend on the pins of the first.
            run_everywhere(UPGRADE_COMMAND, ["1:1", "1", "1", "3"])
        expect_refusal("apt-get --yes install faulty=1:3 library=3")
        if "--remove" in sys.argv:
            run_everywhere("apt-get --yes remove faulty", [None, "1", "1", "3"])
            expect_refusal("apt-get --yes install faulty")
        elif "--later" in sys.argv:
            site.publish_suite(list_packages("4", "kernel-3"))
            run_everywhere(f"rm /etc/apt/pkgswarm-methods/keep-versions && {UPGRADE_COMMAND}", ["1:4", "4", "4", "4"])
        elif "--disable" in sys.argv:
            run_everywhere("pkgswarm apt disable && apt-get --yes dist-upgrade", ["1:3", "3", "3", "3"])
        else:
            if "--stopped" in sys.argv:
                peer.stop_process()
            origin.run_command("withdraw", "--undo", *WITHDRAWN_PATHS)
            run_everywhere(UPGRADE_COMMAND, ["1:3", "3", "3", "3"])
        return not errors, "; ".join(errors) or "every upgrade had the expected versions"


run_check(check_promise)
