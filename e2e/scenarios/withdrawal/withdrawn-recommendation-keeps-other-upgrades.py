#!/usr/bin/env python3
"""One withdrawal does not stop the other upgrades.

Trigger: the upgrade of `application` newly recommends `faulty`, which is withdrawn. With --alternative it needs `faulty | substitute`.
Expected, on apt 2.6 and apt 3: `apt upgrade` installs the upgrade of `other`. The control withdraws nothing.
"""
# variants: --alternative
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

RELATION = "Depends: faulty | substitute\n" if "--alternative" in sys.argv else "Recommends: faulty\n"


def check_promise():
    with start_site() as site:
        site.publish_suite([("application", "1", 10), ("other", "1", 10)])
        peer, errors = site.start_peer(), []
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success("apt-get update && apt-get --yes install application other")
        site.publish_suite([("application", "2", 10, "amd64", RELATION), ("other", "2", 10), ("faulty", "1", 10), ("substitute", "1", 10)])
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", "pool/main/faulty_1_amd64.deb")
        for machine in machines:
            result = machine.run_script("apt-get update && apt --yes upgrade")
            print(result.output)
            if (version := machine.get_installed_version("other")) != "2":
                errors.append(f"{machine.release}: version of other: expected 2, actual {version}; upgrade exited {result.returncode}")
        return not errors, "; ".join(errors) or "other was upgraded"


run_check(check_promise)
