#!/usr/bin/env python3
"""holds-and-withdrawals.md, Upgrades: only a package whose upgrade needs a withdrawn file stays, and the other upgrades proceed.

Version 1 of each package is installed, and `other` has an unrelated upgrade. Trigger: the new package `faulty` is withdrawn.
Expected, on apt 2.6 and apt 3: `apt-get update && apt-get dist-upgrade` exits 0 with the versions in CASES. The control withdraws nothing.
  (default)   With APT::Install-Suggests, app 2 suggests `faulty`.
  --held      app 2 needs `library (>= 2) | faulty`, and `library` is held with apt-mark.
  --conflict  app 2 needs `first | faulty`, and `first` cannot be installed.
  --provider  app 2 needs a virtual package, which `faulty` and `first` provide. apt selects `first`, by its priority.
  --forbidden app 2 needs `faulty | first`, and `faulty` cannot be installed, so apt selects `first`.
  --no-recommends  app 2 recommends `faulty`, and the upgrade has --no-install-recommends.
"""
# variants: --held --conflict --provider --forbidden --no-recommends
# expected-failure --no-recommends: actual \(0, '1', '2', None\)
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

# The fields of app 2, of faulty and of first; a command before the update; the upgrade's option; the expected version of app.
CASES = {
    "": ("Suggests: faulty\n", "", "", "echo 'APT::Install-Suggests \"true\";' >/etc/apt/apt.conf.d/20suggests", "", "1"),
    "--held": ("Depends: library (>= 2) | faulty\n", "", "", "apt-mark hold library", "", "1"),
    "--conflict": ("Depends: first | faulty\n", "", "Depends: absent\n", "true", "", "1"),
    "--provider": ("Depends: virtual\n", "Provides: virtual\nPriority: optional\n", "Provides: virtual\nPriority: standard\n", "true", "", "2"),
    "--forbidden": ("Depends: faulty | first\n", "Depends: absent\n", "", "true", "", "2"),
    "--no-recommends": ("Recommends: faulty\n", "", "", "true", "--no-install-recommends", "2"),
}
APP_FIELDS, FAULTY_FIELDS, FIRST_FIELDS, COMMAND, OPTION, EXPECTED_VERSION = CASES[next((flag for flag in sys.argv if flag in CASES), "")]


def check_promise():
    with start_site() as site:
        site.publish_suite([("app", "1", 10), ("library", "1", 10), ("other", "1", 10), ("app", "2", 10, "amd64", APP_FIELDS), ("library", "2", 10),
                            ("other", "2", 10), ("faulty", "1", 10, "amd64", FAULTY_FIELDS), ("first", "1", 10, "amd64", FIRST_FIELDS)])
        peer, errors = site.start_peer("--prefetch=off"), []
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success(f"apt-get update && apt-get --yes install app=1 library=1 other=1 && {COMMAND}")
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", "pool/main/faulty_1_amd64.deb")
        for machine in machines:
            result = machine.run_script(f"apt-get update && apt-get --yes {OPTION} dist-upgrade")
            print(result.output)
            actual = (result.returncode, *map(machine.get_installed_version, ("app", "other", "faulty")))
            expected = (0, "2", "2", "1" if EXPECTED_VERSION == "1" else None) if IS_CONTROL else (0, EXPECTED_VERSION, "2", None)
            if actual != expected:
                errors.append(f"{machine.release}: exit code, app, other and faulty: expected {expected}, actual {actual}")
        return not errors, "; ".join(errors) or "the upgrade is as expected"


run_check(check_promise)
