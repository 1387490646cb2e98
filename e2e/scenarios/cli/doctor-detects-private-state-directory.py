#!/usr/bin/env python3
"""doctor fails if apt's sandbox user cannot read the saved hold.

Trigger: the peer's state directory has mode 750, as an earlier release created it under umask 027.
Expected: the apt check fails and names the directory. In the control, the mode is 751 and the check passes.
"""
from lib import IS_CONTROL
import json
from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machine = site.create_machine("bookworm")
        mount_point = machine.root / "var/lib/pkgswarm-peer"
        mount_point.mkdir()
        site.mount_file_system(mount_point, "--bind", peer.state_directory)
        machine.enable_peer(peer)
        peer.state_directory.chmod(0o751 if IS_CONTROL else 0o750)
        findings = json.loads(machine.run_script("pkgswarm doctor --json 2>/dev/null").output)
        finding = next(finding for finding in findings if finding["check"] == "apt")
        if IS_CONTROL:
            return finding["severity"] == "ok", str(finding)
        return finding["severity"] == "failure" and "chmod a+x /var/lib/pkgswarm-peer" in finding["fix"], str(finding)


run_check(check_promise)
