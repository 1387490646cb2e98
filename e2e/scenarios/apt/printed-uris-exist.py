#!/usr/bin/env python3
"""G1: apt decides and reports what it would without pkgswarm.

Trigger: the peer has a publish that apt's mirror lacks. Another HTTP client downloads the URIs that
`apt-get --print-uris install` reports after `apt-get update`. No process fails.
Expected: the mirror has each file, as with stock apt.
The control's mirror has the newest publish.
"""
# expected-failure: 'bookworm': 404, 'trixie': 404

from lib import IS_CONTROL

import re

from lib.client import RELEASES, run_check, start_site
from lib.operations import fetch_url


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=IS_CONTROL))
        status_codes = {}
        for name, machine in machines.items():
            output = machine.require_success("apt-get update --error-on=any && apt-get --print-uris --yes install hello")
            status_codes[name], _ = fetch_url(re.search(r"^'(\S+)'", output, re.MULTILINE)[1])
        assert status_codes["stock apt"] == 200, status_codes
        return set(status_codes.values()) != {200}, f"HTTP status of the printed URI: {status_codes}"


run_check(check_promise)
