#!/usr/bin/env python3
"""P6: apt works with pkgswarm under a resource limit under which stock apt works.

Trigger: `ulimit -d 65536`, which systemd's LimitDATA= also sets. The launcher checks only `ulimit -v`.
Expected: `apt-get update && apt-get install` succeeds.
--control sets no limit.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        script = ("" if IS_CONTROL else "ulimit -d 65536; ") + "apt-get update --error-on=any && apt-get --yes install hello"
        results = {name: machine.run_script(script) for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, {find_error(result.output)}" for name, result in results.items())


run_check(check_promise)
