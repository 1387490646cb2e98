#!/usr/bin/env python3
"""docs/reference/holds-and-withdrawals.md: an installed package whose upgrade needs a withdrawn file stays at its version.

Trigger: `application` needs its own version of `library`, and its upgrade also needs the upgrade of `faulty`, which is withdrawn.
With --new, `faulty` is a new dependency instead.
Expected, on apt 2.6 and apt 3: `apt-get --yes dist-upgrade` removes nothing. The control withdraws nothing.
"""
# variants: --new
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

NAMES = ("application", "library", "faulty", "other")


def list_packages(version):
    dependency = "" if version == "1" and "--new" in sys.argv else f", faulty (>= {version})"
    return [("application", version, 10, "amd64", f"Depends: library (= {version}){dependency}\n"), ("faulty", version, 10),
            ("library", version, 10), ("other", version, 10, "amd64", f"Depends: library (>= {version})\n"),
            ("another", version, 10, "amd64", f"Depends: library (>= {version})\n")]


def check_promise():
    with start_site() as site:
        site.publish_suite(list_packages("1"))
        peer, errors = site.start_peer(), []
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success("apt-get update && apt-get --yes install application other another")
        site.publish_suite(list_packages("2"))
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", "pool/main/faulty_2_amd64.deb")
        for machine in machines:
            result = machine.run_script("apt-get update && apt-get --yes dist-upgrade")
            print(result.output)
            if "Removing application" in result.output:
                versions = {name: machine.get_installed_version(name) for name in NAMES}
                errors.append(f"{machine.release}: dist-upgrade exited {result.returncode} and removed application: {versions}")
        return not errors, "; ".join(errors) or "no package was removed"


run_check(check_promise)
