#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: the source is an http mirror that redirects every request to https, and that lacks the newest publish.
The origin uses http. The peer stops between the update and the upgrade.
Expected: the upgrade succeeds, to the mirror's version or to the swarm's.
--control redirects to http.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import Mirror, TlsMirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, mirror = site.start_peer(), site.mirror
        tls_mirror = TlsMirror(mirror.directory, site.cluster.directory)
        target = Mirror(mirror.directory, host="127.0.0.4") if IS_CONTROL else tls_mirror
        mirror.intercept = lambda handler: handler.send_content(301, b"", {"Location": target.url + handler.path})
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        for machine in machines.values():
            machine.use_tls_source(tls_mirror, mirror.url)
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 1000)])
        site.publish_suite([("hello", "3", 1000)], synchronizes_mirror=False)
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        peer.kill_process()
        results = {name: machine.run_script("apt-get --yes upgrade") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
