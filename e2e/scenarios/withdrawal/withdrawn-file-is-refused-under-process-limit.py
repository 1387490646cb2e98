#!/usr/bin/env python3
"""apt fails a withdrawn file from any repository.

Trigger: apt runs with a limit of 500 processes, which suffices for the method of 0.2.0. The mirror still has the file.
Expected: `apt-get download` refuses the withdrawn package. The control sets a limit of 512.
With --low-limit the limit is 200, under which apt starts its own method.
"""
# variants: --low-limit

from lib import IS_CONTROL

import random
import sys

from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site

LIMIT = 200 if "--low-limit" in sys.argv else 500


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        for machine in machines.values():
            # The limit counts every process of the user on the host.
            machine.require_success(f"sed -i 's/^_apt:x:[0-9]*/_apt:x:{random.randrange(40000, 60000)}/' /etc/passwd")
            machine.require_success("apt-get update --error-on=any")
        site.cluster.origin.run_command("withdraw", "pool/main/hello_1_amd64.deb")
        wait_until(lambda: "withdrawn" in machines["bookworm"].run_script("cd /opt; apt-get download hello; rm -f *.deb").output,
                   "apt refuses the package", 30)
        results = {release: machine.run_script(f"ulimit -p {512 if IS_CONTROL else LIMIT}; cd /tmp; apt-get download hello")
                   for release, machine in machines.items()}
        return not any("withdrawn" not in result.output for result in results.values()), "; ".join(
            f"{release}: download of the withdrawn package exits {result.returncode}" for release, result in results.items())


run_check(check_promise)
