#!/usr/bin/env python3
"""P6: "apt update" returns to the mirror's lists when the swarm cannot deliver, as the error of the installation promises.

Trigger: apt's lists are ahead of a healthy mirror, and no installed package has an upgrade. The only content server stops.
The user installs a new package that changed in that publish, and follows the error's advice to update.
Expected, on apt 2.6 and apt 3: the installation succeeds after the update, as with stock apt.
In the control, an installed package has an upgrade too. With --stopped-peer, the peer stops as well.
With --detached, the suite has only a detached signature.
"""
# variants: --stopped-peer --detached
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

IS_DETACHED = "--detached" in sys.argv


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000), ("tool", "1", 20_000)], is_detached=IS_DETACHED)
        peer = site.start_peer()
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        for machine in machines.values():
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "0";\n')
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        packages = [("hello", "2" if IS_CONTROL else "1", 20_000), ("tool", "2", 20_000)]
        peer.wait_for_generation(site.publish_suite(packages, synchronizes_mirror=False, is_detached=IS_DETACHED))
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
            assert machine.get_candidate("tool") == "2", "the lists are not ahead"
        site.cluster.origin.kill_process()
        if "--stopped-peer" in sys.argv:
            peer.stop_process()
        results = {}
        for release, machine in machines.items():
            result = machine.run_script("apt-get update; apt-get update; apt-get --yes install tool")
            print(result.output)
            results[release] = result.returncode, "run 'apt update'" in result.output
        return all(code == 0 for code, _ in results.values()), f"exit code and advice to update, after two updates: expected (0, False), actual {results}"


run_check(check_promise)
