#!/usr/bin/env python3
"""apt refuses a withdrawn file where pkgswarm cannot start, and delivers every other one.

Trigger: `ulimit -v` is too low for pkgswarm. A package is withdrawn while the peer is stopped, and only the origin has the withdrawal.
With --mirror, only apt's mirror has it. With --saved, only the peer's state directory has it.
Expected: `download`, `--download-only` and `install` refuse that package, and accept another. The control sets no limit.
"""
# variants: --mirror --saved

from lib import IS_CONTROL

import sys

from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site

COMMANDS = ("download", "--download-only install", "install")


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.require_success("apt-get update --error-on=any")
        if "--saved" not in sys.argv:
            peer.kill_process()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        if "--saved" in sys.argv:
            wait_until((peer.state_directory / "apt-withdrawn").read_text, "withdrawal saved", 30)
        if "--mirror" in sys.argv:
            site.synchronize_mirror()
        if "--saved" in sys.argv or "--mirror" in sys.argv:
            for node in site.cluster.nodes:
                node.kill_process()
        prefix = "cd /tmp; apt-get --yes" if IS_CONTROL else "ulimit -v 524288; cd /tmp; apt-get --yes"
        failures = []
        for machine in machines:
            for command in COMMANDS:
                refused, accepted = (machine.run_script(f"{prefix} {command} {name}") for name in ("harmful", "hello"))
                if refused.returncode == 0 or "withdrawn" not in refused.output or accepted.returncode != 0:
                    failures.append(f"{machine.release} {command}: exit codes {refused.returncode} and {accepted.returncode}")
        return not failures, f"wrong results: {failures}"


run_check(check_promise)
