#!/usr/bin/env python3
"""Nodes of the previous release work in the swarm, and a downgrade to it works; a container obeys its host's hold (HW13).

A container has the current program, and cannot see the state directory.
Trigger: the host's peer is downgraded to the previous release. It keeps its state directory and its key. It is then put on hold,
and the mirror advances.
Expected: the container shows the held version. The control restarts the peer with the current program.
"""
from lib import IS_CONTROL

import os

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, machines = site.start_peer(), [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url} && apt-get update")
        peer.stop_process()
        if not IS_CONTROL:
            peer.binary_path = os.environ["PKGSWARM_RELEASED_BINARY"]
        peer.start_process()
        peer.run_command("hold")
        site.publish_suite([("hello", "2", 1000)])
        results = {}
        for machine in machines:
            result = machine.run_script("apt-get update && apt-get --yes install hello")
            results[machine.release] = result.returncode, machine.get_installed_version("hello")
        message = next((line for line in result.output.splitlines() if "pkgswarm" in line), "")
        return set(results.values()) == {(0, "1")}, f"exit code and installed version: expected (0, '1'), actual {results}; {message}"


run_check(check_promise)
