#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: a container uses the host's running peer as in docs/guides/fleet.md, without the peer's state directory.
Its mirror lacks the newest publish, and the peer has no room for the package.
With --stopped-peer, the peer stops between the update and the upgrade. With --https, the source is https and the origin http.
--early-enable is like --stopped-peer, but the peer is also stopped during `apt enable`.
Expected: the upgrade succeeds. In the control, the container can read the state directory.
"""
# variants: --stopped-peer --https --early-enable

from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import TlsMirror
from lib.site import RELEASES, start_site

ENABLES_EARLY = "--early-enable" in sys.argv


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2_000_000)])
        mirror = TlsMirror(site.mirror.directory, site.cluster.directory) if "--https" in sys.argv else site.mirror
        peer = site.start_peer("--max-store-size=1MB")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        if ENABLES_EARLY:
            peer.kill_process()
        for name, machine in machines.items():
            if "--https" in sys.argv:
                machine.use_tls_source(mirror, mirror.url)
            if name in RELEASES and IS_CONTROL:
                machine.enable_peer(peer, mirror.url)
            elif name in RELEASES:
                machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {mirror.url}")
        if ENABLES_EARLY:
            peer.start_process(timeout_s=60)
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 2_000_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 2_000_000)], synchronizes_mirror=False))
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        if "--stopped-peer" in sys.argv or ENABLES_EARLY:
            peer.stop_process()
        results = {name: machine.run_script("apt-get --yes upgrade") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
