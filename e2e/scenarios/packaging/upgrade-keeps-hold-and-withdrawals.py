#!/usr/bin/env python3
"""The hold and the withdrawals of the previous release apply after an upgrade, before its peer has restarted.

Trigger: the previous release has enabled apt, and its peer has saved a hold and a withdrawal. Every node then stops, and the
binary is replaced. `apt enable` runs again, as in the package's upgrade. With --old-scripts, it does not.
With --0.2.1, that release has saved them.
Expected: apt keeps the held lists, refuses the withdrawn package, and installs another. The control keeps the previous release.
"""
# variants: --old-scripts --0.2.1

from lib import IS_CONTROL

import os
import sys

from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import start_site

VARIABLE_NAME = "PKGSWARM_0_2_1_BINARY" if "--0.2.1" in sys.argv else "PKGSWARM_RELEASED_BINARY"


def check_promise():
    with start_site() as site:
        site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)])
        current_path, site.cluster.binary_path = site.cluster.binary_path, os.environ[VARIABLE_NAME]
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        peer.run_command("hold")
        site.publish_suite([("harmful", "1", 1000), ("hello", "2", 1000)])
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        wait_until(lambda: '"withdrawals"' in (peer.state_directory / "apt-overrides.json").read_text(), "withdrawal saved", 30)
        for node in site.cluster.nodes:
            node.kill_process()
        if not IS_CONTROL:
            run_command("mount", "--bind", current_path, machine.root / "usr/bin/pkgswarm")
        if "--old-scripts" not in sys.argv:
            machine.enable_peer(peer)
        machine.require_success("apt-get update && apt-get --yes install hello")
        outputs = [machine.run_script(f"{limit} apt-get --yes install harmful").output for limit in ("", "ulimit -v 524288;")]
        actual = machine.get_installed_version("hello"), machine.get_installed_version("harmful"), "withdrawn" in outputs[0]
        return actual == ("1", None, True), f"hello, harmful and the refusal: expected ('1', None, True), actual {actual}"


run_check(check_promise)
