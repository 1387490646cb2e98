#!/usr/bin/env python3
"""P6: a withdrawal makes apt refuse a file, but never remove an installed package or select another one.

Version 1 of `faulty` and of `service`, which needs it, are installed. The new package `tool` breaks faulty (<< 2), so stock apt upgrades `faulty`.
Trigger: version 2 of `faulty` is withdrawn. Then `apt-get update && apt-get --yes install tool`. Expected: it fails with the reason, and both stay.
With --replacement, `service` also accepts `substitute`, which conflicts with `faulty`. Expected: the same.
With --conflict, `tool` conflicts with every version of `faulty`. Expected: apt removes both, as it does without pins.
With --explicit, the command also requests the removal of `faulty`. Expected: the same.
With --alternative, service 2 needs `faulty (>= 2) | substitute`, and the command is dist-upgrade. Expected: `substitute` is not installed
(holds-and-withdrawals.md: "even beside a later alternative"). The control withdraws nothing.
"""
# variants: --alternative --conflict --explicit --replacement
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

HAS_ALTERNATIVE = "--alternative" in sys.argv
HAS_CONFLICT = "--conflict" in sys.argv
IS_EXPLICIT = "--explicit" in sys.argv
COMMAND = "dist-upgrade" if HAS_ALTERNATIVE else "install tool faulty-" if IS_EXPLICIT else "install tool"
SERVICE_FIELDS, SUBSTITUTE_FIELDS = ("Depends: faulty | substitute\n", "Conflicts: faulty\n") if "--replacement" in sys.argv else ("Depends: faulty\n", "")
EXPECTED_NAMES = [] if HAS_CONFLICT or IS_EXPLICIT else ["faulty", "service"]
EXPECTED_EXIT_CODE = 0 if IS_CONTROL or HAS_ALTERNATIVE or not EXPECTED_NAMES else 100


def check_promise():
    with start_site() as site:
        site.publish_suite([("faulty", "1", 10), ("faulty", "2", 10), ("service", "1", 10, "amd64", SERVICE_FIELDS),
                            ("substitute", "1", 10, "amd64", SUBSTITUTE_FIELDS),
                            ("service", "2", 10, "amd64", "Depends: faulty (>= 2) | substitute\n") if HAS_ALTERNATIVE else
                            ("tool", "1", 10, "amd64", "Conflicts: faulty\n" if HAS_CONFLICT else "Breaks: faulty (<< 2)\n")])
        peer, errors = site.start_peer("--prefetch=off"), []
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success("apt-get update && apt-get --yes install faulty=1 service=1")
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", "--reason", "corrupts data", "pool/main/faulty_2_amd64.deb")
        for machine in machines:
            print(machine.require_success("apt-get update"))
            result = machine.run_script(f"apt-get --yes {COMMAND}")
            print(result.output)
            actual = [name for name in ("faulty", "service", "substitute") if machine.get_installed_version(name)]
            if (actual, result.returncode) != (EXPECTED_NAMES, EXPECTED_EXIT_CODE):
                errors.append(f"{machine.release}: installed: expected {EXPECTED_NAMES}, actual {actual}; exit code {result.returncode}")
            elif result.returncode and "corrupts data" not in result.output:
                errors.append(f"{machine.release}: expected the reason, actual {result.output[-300:]!r}")
        return not errors, "; ".join(errors) or "the expected packages are installed"


run_check(check_promise)
