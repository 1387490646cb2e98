#!/usr/bin/env python3
"""apt shows the publisher's reason, also if it learns the withdrawal only from a server's 404.

Trigger: apt's lists are ahead of its mirror. The peer stops, and the package is then withdrawn.
Expected, on apt 2.6 and apt 3: the installation fails with the reason. In the control, the mirror has the package.
"""
from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site(replica_count=1) as site:
        site.publish_suite([("hello", "1", 1000)])
        site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=IS_CONTROL)
        peer = site.start_peer("--prefetch=off")
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success("apt-get update --error-on=any")
            assert machine.get_candidate("hello") == "2", "the lists are not ahead"
        peer.stop_process()
        site.cluster.origin.run_command("withdraw", "--reason=broken", "pool/main/hello_2_amd64.deb")
        results = [machine.run_script("apt-get --yes install hello") for machine in machines]
        return all(result.returncode == 100 and "withdrawn this file" in result.output and "broken" in result.output for result in results), (
            "; ".join(find_error(result.output) for result in results))


run_check(check_promise)
