#!/usr/bin/env python3
"""docs/guides/archives.md: concurrent runs of `join --name` have the result of consecutive ones.

Trigger: a machine joins two swarms at once, each under two names.
Expected: one name of each swarm is accepted, and the two have different gateways. The control joins consecutively.
"""
from lib import IS_CONTROL

import re

from lib.check import run_check
from lib.twoarchives import start_two_archives


def check_promise():
    with start_two_archives() as archives:
        machine = archives.site.create_machine("trixie")
        machine.write_file("etc/apt/sources.list.d/company.list", f"deb {archives.company.url} stable main\n")
        commands = [f"echo yes | pkgswarm join {member.cluster.origin.url} --name {member.package_name}{number}"
                    for member in archives.members for number in (1, 2)]
        machine.require_success((" ; " if IS_CONTROL else " & ").join([*commands, "wait"]))
        gateways = re.findall(r'Archives::(\w+)\d::Gateway "(.*)"', machine.require_success("apt-config dump"))
        holds = [name for name, _ in gateways] == ["hello", "tool"] and len({address for _, address in gateways}) == 2
        return holds, f"archives: expected hello and tool with different gateways, actual {gateways}"


run_check(check_promise)
