#!/usr/bin/env python3
"""docs/reference/apt.md: apt gets its files from the swarm when only its mirror fails.

Trigger: the source uses https and the origin http. The mirror refuses connections. The peer, the trackers and the origin are healthy.
Expected: `apt-get update && apt-get upgrade` installs the new version, as with 0.2.0. The control's mirror does not fail.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import TlsMirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        mirror = TlsMirror(site.mirror.directory, site.cluster.directory)
        peer = site.start_peer()
        machines = {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            machine.use_tls_source(mirror, mirror.url)
            machine.enable_peer(peer, mirror.url)
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 20_000)]))
        if not IS_CONTROL:
            mirror.shutdown()
            mirror.server_close()
        results = {release: machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade")
                   for release, machine in machines.items()}
        versions = {release: machine.get_installed_version("hello") for release, machine in machines.items()}
        return set(versions.values()) == {"2"}, "; ".join(
            f"{release}: exit code {result.returncode}, hello {versions[release]}, {find_error(result.output)}"
            for release, result in results.items())


run_check(check_promise)
