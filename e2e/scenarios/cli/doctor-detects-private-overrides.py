#!/usr/bin/env python3
"""doctor fails if apt's sandbox user cannot read the saved hold.

Trigger: apt-overrides.json has mode 600.
Expected: the apt check fails and names the file. In the control, the mode is 604 and the check passes.
"""

from lib import IS_CONTROL

import json

from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machine = site.create_machine("bookworm").enable_peer(peer)
        (peer.state_directory / "apt-overrides.json").chmod(0o604 if IS_CONTROL else 0o600)
        findings = json.loads(machine.run_script("pkgswarm doctor --json 2>/dev/null").output)
        finding = next(finding for finding in findings if finding["check"] == "apt")
        if IS_CONTROL:
            return finding["severity"] == "ok", str(finding)
        expected_fix = "chmod a+r /var/lib/pkgswarm-peer/apt-overrides.json"
        return finding["severity"] == "failure" and expected_fix in finding["fix"], str(finding)


run_check(check_promise)
