#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: the mirror lacks the newest publish, and the peer has no room for the package. The origin is at --max-transfers,
and answers 503 with Retry-After until one second after the mirror's 404.
Expected: the upgrade succeeds, because apt repeats a request after a 503.
--control leaves the origin idle.
"""

from lib import IS_CONTROL

import threading

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.httpclient import HTTP_CLIENT
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        origin, mirror = site.cluster.origin, site.mirror
        origin.kill_process()
        origin.arguments += ("--max-transfers=1",)
        origin.spawn_process()
        site.archive.write_file("image.iso", bytes(64 << 20))
        site.publish_suite([("hello", "1", 2_000_000)])
        peer = site.start_peer("--max-store-size=1MB")
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 2_000_000)])
        site.publish_suite([("hello", "3", 2_000_000)], synchronizes_mirror=False)
        results = {}
        for name, machine in machines.items():
            machine.require_success("apt-get update --error-on=any")
            transfer = wait_until(lambda: HTTP_CLIENT.open(f"{origin.url}/image.iso"), "origin starts a transfer")
            if IS_CONTROL:
                transfer.read()
            mirror.intercept = lambda handler, transfer=transfer: (
                threading.Timer(1, transfer.close).start() if handler.path.endswith(".deb") else None)
            results[name] = machine.run_script("apt-get --yes upgrade")
            transfer.close()
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
