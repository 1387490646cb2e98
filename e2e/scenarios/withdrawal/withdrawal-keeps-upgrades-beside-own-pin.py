#!/usr/bin/env python3
"""An installed package whose candidate is withdrawn stays at its version, and the other upgrades proceed.

Trigger: /etc/apt/preferences, which apt reads before preferences.d, gives `faulty` from the archive the priority 900.
Expected: `apt-get upgrade` installs the upgrade of `other`. The control has no such file.
"""
# expected-failure: version of other: expected 2, actual 1; upgrade exited 100
from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("faulty", "1", 10), ("other", "1", 10)])
        peer, errors = site.start_peer(), []
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            if not IS_CONTROL:
                machine.write_file("etc/apt/preferences", "Package: faulty\nPin: release o=Test\nPin-Priority: 900\n")
            machine.require_success("apt-get update && apt-get --yes install faulty other")
        site.publish_suite([("faulty", "2", 10), ("other", "2", 10)])
        site.cluster.origin.run_command("withdraw", "pool/main/faulty_2_amd64.deb")
        for machine in machines:
            result = machine.run_script("apt-get update && apt-get --yes upgrade")
            print(result.output)
            if (version := machine.get_installed_version("other")) != "2":
                errors.append(f"{machine.release}: version of other: expected 2, actual {version}; upgrade exited {result.returncode}")
        return not errors, "; ".join(errors) or "other was upgraded"


run_check(check_promise)
