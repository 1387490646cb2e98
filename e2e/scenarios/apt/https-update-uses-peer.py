#!/usr/bin/env python3
"""docs/reference/apt.md: a download from the swarm succeeds even if the machine's mirror would fail. An https source
with an http origin takes its release files from its mirror, unless the mirror fails.

Trigger: the source is an https mirror that answers 404 to every request, as after the loss of its document root.
Expected: the update succeeds through the healthy peer.
--control uses an http source whose mirror fails in the same way.
"""

from lib import IS_CONTROL

from lib.apt import find_error
from lib.check import run_check
from lib.mirror import Mirror, TlsMirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, tls_mirror = site.start_peer(), TlsMirror(None, site.cluster.directory)
        mirror = Mirror(host="127.0.0.4") if IS_CONTROL else tls_mirror
        mirror.intercept = lambda handler: handler.send_content(404, b"Not found")
        results = {}
        for release in RELEASES:
            machine = site.create_machine(release)
            machine.use_tls_source(tls_mirror, mirror.url)
            results[release] = machine.enable_peer(peer, mirror.url).run_script("apt-get update --error-on=any")
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, {find_error(result.output)}" for name, result in results.items())


run_check(check_promise)
