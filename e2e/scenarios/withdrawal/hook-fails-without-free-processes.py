#!/usr/bin/env python3
"""dpkg's hook does not accept a package if the process limit prevents its check.

Trigger: a package is withdrawn while the peer is dead. An unprivileged user, as in a rootless container, runs the hook
for it with at most 4 processes.
Expected: the hook fails and names the limit. The control allows 128 processes, and expects the withdrawal as the reason.
"""
from lib import IS_CONTROL

import random

from lib.check import run_check
from lib.site import start_site

PROCESS_LIMIT, EXPECTED_ERROR = (128, "has withdrawn this file") if IS_CONTROL else (4, "too few free processes")


def check_promise():
    with start_site(tracker_count=1) as site:
        site.publish_suite([("harmful", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any && cd /tmp && apt-get download harmful")
        peer.kill_process()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        # The limit counts every process of the user on the host.
        result = machine.run_script(f"echo /tmp/harmful_1_amd64.deb | prlimit --nproc={PROCESS_LIMIT} "
                                    f"setpriv --reuid={random.randrange(40000, 60000)} /etc/apt/pkgswarm-methods/check-withdrawals")
        actual = (result.returncode, EXPECTED_ERROR in result.output)
        return actual == (1, True), f"exit code and the error: expected (1, True), actual {actual}"


run_check(check_promise)
