#!/usr/bin/env python3
"""Under a low `ulimit`, a hung server does not hide a withdrawal that another server on its host has.

Trigger: the origin and apt's mirror use two ports of one host. A package is withdrawn while the peer is dead, the mirror
synchronizes, and the origin is frozen. With --process-limit, an unprivileged user runs apt with at most 16 processes.
Expected: apt refuses the package. The control does not freeze the origin.
"""
# variants: --process-limit
from lib import IS_CONTROL

import random
import sys
import urllib.parse

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site(tracker_count=1) as site:
        origin = site.cluster.origin
        mirror = Mirror(site.mirror.directory, host=urllib.parse.urlsplit(origin.url).hostname)
        site.publish_suite([("harmful", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", f"deb {mirror.url} stable main\n")
            machine.enable_peer(peer, mirror.url).require_success("apt-get update --error-on=any")
        peer.kill_process()
        origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        site.synchronize_mirror()
        if not IS_CONTROL:
            origin.pause_process()
        script = "ulimit -v 524288; apt-get install --yes harmful"
        if "--process-limit" in sys.argv:
            # The limit counts every process of the user on the host.
            script = f"cd /tmp; ulimit -p 16; setpriv --reuid={random.randrange(40000, 60000)} apt-get download harmful"
        results = {machine.release: machine.run_script(script) for machine in machines}
        actual = {release: (result.returncode, "has withdrawn this file" in result.output) for release, result in results.items()}
        return set(actual.values()) == {(100, True)}, f"exit code and the refusal: expected (100, True), actual {actual}"


run_check(check_promise)
