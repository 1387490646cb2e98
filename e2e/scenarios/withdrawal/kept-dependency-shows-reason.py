#!/usr/bin/env python3
"""A withdrawn candidate stays at its version, and "any other request for the file fails with the reason".

Trigger: the upgrade of the installed `faulty` is withdrawn. The user installs `application`, which needs that upgrade, or downloads `faulty`.
Expected: the output has the publisher's reason, as in 0.3.0. In the control, `faulty` is not installed.
"""
# expected-failure: apt-get --yes install application: .*apt-get download faulty: 
from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("faulty", "1", 10), ("other", "1", 10)])
        peer, errors = site.start_peer(), []
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success(f"apt-get update && apt-get --yes install {'other' if IS_CONTROL else 'faulty'}")
        site.publish_suite([("faulty", "2", 10), ("application", "1", 10, "amd64", "Depends: faulty (>= 2)\n")])
        site.cluster.origin.run_command("withdraw", "--reason", "corrupts data", "pool/main/faulty_2_amd64.deb")
        for machine in machines:
            output = machine.run_script("apt-get update").output
            assert IS_CONTROL or "corrupts data" in output, f"the update lacks the reason: {output!r}"
            for script in "apt-get --yes install application", "cd /tmp && apt-get download faulty":
                if "corrupts data" not in (output := machine.run_script(script).output):
                    errors.append(f"{machine.release}: {script}: {output[-110:]!r}")
        return not errors, "; ".join(errors) or "each error has the reason"


run_check(check_promise)
