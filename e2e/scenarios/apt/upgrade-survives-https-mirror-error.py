#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: an https mirror lacks the newest publish, the origin uses http, and the peer has no room for the package.
The mirror answers one request for InRelease with 503 and Retry-After, which apt repeats.
Expected: the upgrade succeeds. The control's mirror does not fail.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import TlsMirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2_000_000)])
        mirror = TlsMirror(site.mirror.directory, site.cluster.directory)
        peer = site.start_peer("--max-store-size=1MB")
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        for name, machine in machines.items():
            machine.use_tls_source(mirror, mirror.url)
            if name in RELEASES:
                machine.enable_peer(peer, mirror.url)
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 2_000_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 2_000_000)], synchronizes_mirror=False))
        results, failed_paths = {}, []

        def fail_once(handler):
            if not IS_CONTROL and not failed_paths and handler.path.endswith("/InRelease"):
                failed_paths.append(handler.path)
                return handler.send_content(503, b"busy", {"Retry-After": 1})

        mirror.intercept = fail_once
        for name, machine in machines.items():
            failed_paths.clear()
            results[name] = machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade")
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
