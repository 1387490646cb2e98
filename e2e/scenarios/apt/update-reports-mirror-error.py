#!/usr/bin/env python3
"""P6: `apt-get update` reports what it would without pkgswarm.

Trigger: the peer and the origin are stopped, and the mirror has a new InRelease but answers 404 for its Packages files.
Expected: `apt-get update` exits 100, as with stock apt and with 0.2.0.
--control leaves out `pkgswarm apt enable`.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machines = {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            if not IS_CONTROL:
                machine.enable_peer(peer)
            machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        site.publish_suite([("hello", "2", 1000)])
        site.cluster.origin.kill_process()
        site.mirror.intercept = lambda handler: "/binary-" in handler.path and handler.send_content(404, b"")
        results = {release: machine.run_script("apt-get update") for release, machine in machines.items()}
        for result in results.values():
            print(result.output)
        return not any(result.returncode != 100 for result in results.values()), "; ".join(
            f"{release}: update exits {result.returncode} after {result.duration_s:.0f} s with candidate "
            f"{machines[release].get_candidate('hello')}" for release, result in results.items())


run_check(check_promise)
