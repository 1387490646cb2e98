#!/usr/bin/env python3
"""A hold applies to plain packages and to their list.

Trigger: the peer is on hold at version 2, and version 3 with its list reaches the swarm and the mirror.
Expected: apt updates, and installs version 2 in the plain form. The control publishes no version 3.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import build_application, start_plain_site


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machine, peer = site.create_swarm_machine("trixie")
        peer.run_command("hold")
        if not IS_CONTROL:
            site.publish_packages([build_application(site.cluster.directory, name, "3") for name in ("alpha", "beta")])
        machine.require_success("rm /var/lib/apt/lists/*_*; apt-get update --error-on=any && apt-get -y upgrade")
        expected, actual = ("2", ["plain"] * 2), (machine.get_installed_version("alpha"), site.describe_forms(machine))
        return actual == expected, f"version and forms: expected {expected}, actual {actual}"


run_check(check_promise)
