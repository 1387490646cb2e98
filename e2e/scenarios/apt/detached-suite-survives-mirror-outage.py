#!/usr/bin/env python3
"""docs/reference/apt.md: a download from the swarm succeeds even if the machine's mirror would fail.

Trigger: the suite has Release and Release.gpg but no InRelease, and the machine's mirror answers 503. The peer is healthy.
With --refused and --https the source is an http or https address that refuses connections.
Expected: the update succeeds through the peer.
--control publishes the suite with InRelease.
"""

# variants: --refused --https
from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)], is_detached=not IS_CONTROL)
        peer = site.start_peer()
        site.mirror.intercept = lambda handler: handler.send_content(503, b"Unavailable")
        source_uri = site.mirror.url
        if "--refused" in sys.argv or "--https" in sys.argv:
            source_uri = f"{'https' if '--https' in sys.argv else 'http'}://127.0.0.9:8080"
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", f"deb {source_uri} stable main\n")
            machine.enable_peer(peer, source_uri)
        results = {machine: machine.run_script("apt-get update") for machine in machines}
        return not any(machine.get_candidate("hello") != "1" for machine in machines), "; ".join(
            f"{machine.release}: candidate {machine.get_candidate('hello')}, exit code {result.returncode}, {find_error(result.output)}"
            for machine, result in results.items())


run_check(check_promise)
