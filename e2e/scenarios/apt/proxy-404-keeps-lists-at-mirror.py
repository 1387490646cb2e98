#!/usr/bin/env python3
"""APT4, P6: lists go ahead of the mirror only if the origin or a replica answers through apt's proxy.

Trigger: apt's proxy serves only the mirror, and answers 404 for every other host. The mirror lags. The method takes the
proxy's 404 for the origin's, and gives apt the peer's lists. The peer then stops.
Expected, on apt 2.6 and apt 3: update and installation succeed, as with stock apt. The control's proxy answers 403.
"""
from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        def refuse_other_hosts(handler):
            return not handler.path.startswith(site.mirror.url) and handler.send_content(403 if IS_CONTROL else 404, b"")

        site.publish_suite([("hello", "1", 1000)])
        proxy = Mirror(site.mirror.directory, refuse_other_hosts, host="127.0.0.4")
        generation = site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False)
        peer = site.start_peer("--prefetch=off")
        peer.wait_for_generation(generation)
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        for machine in machines.values():
            machine.write_file("etc/apt/apt.conf.d/20proxy", f'Acquire::http::Proxy "{proxy.url}"; Acquire::pkgswarm::Timeout "20";\n')
            machine.require_success("apt-get update --error-on=any")
        peer.stop_process()
        results = {release: machine.run_script("apt-get update && apt-get --yes install hello") for release, machine in machines.items()}
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{release}: exit code {result.returncode}, {find_error(result.output)[:160]}" for release, result in results.items())


run_check(check_promise)
