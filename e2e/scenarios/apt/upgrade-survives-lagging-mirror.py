#!/usr/bin/env python3
"""P6: `apt-get update && apt-get upgrade` succeeds with pkgswarm if it does with stock apt.

Trigger: as in apt/install-works-ahead-of-mirror.py, the machine's mirror lacks the newest publish and the peer has no room for
the new package. The mirror redirects every request to another host. With --forbidden it instead answers 403 for a missing
file, as an object store does. With --https the source uses https and the origin does not.
Expected: the upgrade succeeds, to the mirror's version or to the swarm's.
--control synchronizes the mirror.
"""

# variants: --forbidden --https
from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import Mirror, TlsMirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2_000_000)])
        peer, mirror = site.start_peer("--max-store-size=1MB"), site.mirror
        machines = {"stock apt": site.create_machine("trixie"), **{release: site.create_machine(release) for release in RELEASES}}
        if "--https" in sys.argv:
            mirror = TlsMirror(mirror.directory, site.cluster.directory)
            for machine in machines.values():
                machine.use_tls_source(mirror, mirror.url)
        elif "--forbidden" in sys.argv:
            mirror.intercept = lambda handler: not (mirror.directory / handler.archive_path).is_file() and handler.send_content(403, b"")
        else:
            target = Mirror(mirror.directory, host="127.0.0.4")
            mirror.intercept = lambda handler: handler.send_content(302, b"", {"Location": target.url + handler.path})
        for release in RELEASES:
            machines[release].enable_peer(peer, mirror.url)
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 2_000_000)])
        site.publish_suite([("hello", "3", 2_000_000)], synchronizes_mirror=IS_CONTROL)
        results = {name: machine.run_script("apt-get update --error-on=any && apt-get --yes upgrade") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, hello {machines[name].get_installed_version('hello')}, {find_error(result.output)}"
            for name, result in results.items())


run_check(check_promise)
