#!/usr/bin/env python3
"""P7: apt uses its mirror without delay if the peer is stopped. The origin supplies only what that mirror lacks.

Trigger: the source is a mirror list whose entry redirects to a host that has every package. The peer stops after `apt-get update`.
With --hung-origin, the origin is paused too, and `Acquire::http::Timeout` is 2 s.
Expected: the redirect's target sends all five packages, at most 5 s later than to stock apt. The control's mirror does not redirect.
"""
# variants: --hung-origin

from lib import IS_CONTROL

import sys
from concurrent.futures import ThreadPoolExecutor

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

PACKAGE_NAMES = [f"package{index}" for index in range(5)]
MAX_DELAY_S = 5


def check_promise():
    with start_site() as site:
        def redirect_request(handler):
            return handler.send_content(302, b"", {"Location": site.mirror.url + handler.path})

        site.publish_suite([(name, "1", 100_000) for name in PACKAGE_NAMES])
        listed_mirror = site.mirror if IS_CONTROL else Mirror(intercept=redirect_request, host="127.0.0.4")
        peer = site.start_peer("--prefetch=off")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.write_file("etc/apt/mirrors.list", f"{listed_mirror.url}\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            if name in RELEASES:
                machine.enable_peer(peer, listed_mirror.url)
            machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        command = f"apt-get --yes --download-only install {' '.join(PACKAGE_NAMES)}"
        if "--hung-origin" in sys.argv:
            site.cluster.origin.pause_process()
            command += " -o Acquire::http::Timeout=2"
        results = dict(zip(machines, ThreadPoolExecutor().map(lambda machine: machine.run_script(command), machines.values())))
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        request_count = sum(request.path.startswith("pool/") for request in site.mirror.requests)
        expected_count, max_duration_s = len(machines) * len(PACKAGE_NAMES), results["stock apt"].duration_s + MAX_DELAY_S
        has_failed = any(result.returncode or result.duration_s > max_duration_s for result in results.values())
        return not has_failed and request_count >= expected_count, f"the mirror sent {request_count} of {expected_count} packages; " + "; ".join(
            f"{name}: exit code {result.returncode} after {result.duration_s:.1f} s" for name, result in results.items())


run_check(check_promise)
