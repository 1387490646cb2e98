#!/usr/bin/env python3
"""docs/guides/archives.md: the hung origin of one archive does not hide a withdrawal of another under a low `ulimit`.

Trigger: two archives have their origins on two ports of one host. The company's peer is dead when it withdraws a package
without a reason, and the distribution's origin is frozen. apt runs with too little address space for pkgswarm.
Expected: apt refuses the package, and prints no empty reason. The control does not freeze the origin.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.twoarchives import start_two_archives


def check_promise():
    with start_two_archives() as archives:
        machine, (distribution, company) = archives.create_machine("trixie"), archives.members
        machine.require_success("apt-get update --error-on=any")
        company.peer.kill_process()
        company.cluster.origin.run_command("withdraw", "pool/main/tool_1_amd64.deb")
        if not IS_CONTROL:
            distribution.cluster.origin.pause_process()
        output = machine.run_script("ulimit -v 1000000; apt-get install --yes tool").output
        actual = machine.get_installed_version("tool"), "has withdrawn this file\n" in output
        return actual == (None, True), f"installed version and the refusal: expected (None, True), actual {actual}"


run_check(check_promise)
