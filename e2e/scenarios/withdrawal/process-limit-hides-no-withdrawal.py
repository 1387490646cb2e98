#!/usr/bin/env python3
"""A low process limit does not hide a withdrawal.

Trigger: the source is a list of one mirror. A package is withdrawn while the peer is dead, and only the origin lists that.
An unprivileged user runs apt with at most 16 processes. With --seven-mirrors, the list has seven and the limit is 32.
With --second-source, apt then tries the same package from a source without a list.
Expected: apt refuses the package. The control allows 128 processes.
"""
# variants: --seven-mirrors --second-source
from lib import IS_CONTROL

import random
import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

MIRROR_COUNT, PROCESS_LIMIT = (7, 32) if "--seven-mirrors" in sys.argv else (1, 16)


def check_promise():
    with start_site(tracker_count=1) as site:
        mirrors = [Mirror(site.mirror.directory, host=f"127.0.1.{number}") for number in range(1, MIRROR_COUNT + 1)]
        site.publish_suite([("harmful", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/mirrors", "".join(f"{mirror.url}\n" for mirror in mirrors))
            second_source = f"deb {site.mirror.url} stable main\n" if "--second-source" in sys.argv else ""
            machine.write_file("etc/apt/sources.list", f"deb mirror+file:/etc/apt/mirrors stable main\n{second_source}")
            machine.enable_peer(peer, mirrors[0].url).require_success("apt-get update --error-on=any")
        peer.kill_process()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        # The limit counts every process of the user on the host.
        script = f"cd /tmp; ulimit -p {128 if IS_CONTROL else PROCESS_LIMIT}; setpriv --reuid={random.randrange(40000, 60000)} apt-get download harmful"
        results = {machine.release: machine.run_script(script) for machine in machines}
        actual = {release: (result.returncode, "has withdrawn this file" in result.output) for release, result in results.items()}
        return set(actual.values()) == {(100, True)}, f"exit code and the refusal: expected (100, True), actual {actual}"


run_check(check_promise)
