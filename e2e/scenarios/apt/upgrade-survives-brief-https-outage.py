#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: an https mirror that lacks the newest publish answers 503 for 2 s, which apt's three retries outlast.
The origin uses http. The peer is healthy and has `--sharing=off`, so it has no session with the origin.
Expected: the upgrade succeeds. The control's mirror does not fail.
"""

from lib import IS_CONTROL

import time

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import TlsMirror
from lib.site import RELEASES, start_site

OUTAGE_DURATION_S = 0 if IS_CONTROL else 2


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        mirror = TlsMirror(site.mirror.directory, site.cluster.directory)
        peer = site.start_peer("--sharing=off")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.use_tls_source(mirror, mirror.url)
            if name in RELEASES:
                machine.enable_peer(peer, mirror.url)
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 20_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False))
        # The default `--prefetch installed` of the package stores these files.
        peer.run_command("get", "dists/stable/InRelease", "dists/stable/main/binary-amd64/Packages")
        results, request_times = {}, []

        def fail_during_outage(handler):
            request_times.append(time.monotonic())
            if request_times[-1] - request_times[0] < OUTAGE_DURATION_S:
                return handler.send_content(503, b"busy")

        mirror.intercept = fail_during_outage
        for name, machine in machines.items():
            request_times.clear()
            results[name] = machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade")
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
