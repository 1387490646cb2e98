#!/usr/bin/env python3
"""P6: "apt gets the peer's release only if apt can finish with it".

Trigger: nala is installed, and the mirror lags one publish. It answers 503 during one `apt-get update`, and then recovers.
With --installed-later, the mirror never fails, but nala is installed only after an update that went ahead.
Expected: `nala upgrade`, which updates first, succeeds with the mirror's version, as with stock apt. It gets two attempts.
The control has the same outage without pkgswarm.
"""
# variants: --installed-later
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 10)])
        peer, machine = site.start_peer(), site.create_machine("nala")
        site.mount_file_system(machine.root / "dev/pts", "-t", "devpts", "-o", "newinstance,ptmxmode=666", "devpts")
        if not IS_CONTROL:
            machine.enable_peer(peer)
        machine.require_success("apt-get update && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 10)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 10)], synchronizes_mirror=False))
        if "--installed-later" in sys.argv:
            machine.require_success("mv /usr/bin/nala /root && apt-get update && mv /root/nala /usr/bin")
        else:
            site.mirror.intercept = lambda handler: handler.send_content(503, b"")
            print(machine.run_script("apt-get update").output)
            site.mirror.intercept = lambda handler: False
        for _ in range(2):
            result = machine.run_script("nala upgrade --assume-yes --raw-dpkg")
            print(result.output)
        actual = (result.returncode, machine.get_installed_version("hello"))
        has_404 = "404 Not Found" in result.output
        return actual in ((0, "2"), (0, "3")), f"exit code and version: expected (0, '2'), actual {actual}; 404 from the mirror: {has_404}"


run_check(check_promise)
