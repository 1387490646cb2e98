#!/usr/bin/env python3
"""A hold applies while the peer is stopped, and doctor names a defect of apt's set-up.

Trigger: a peer that runs without the package creates its state directory under umask 027. It is held and stopped,
and the archive is published again.
Expected: apt, whose method runs as _apt, keeps the held version. The control uses umask 022.
"""
from lib import IS_CONTROL
import json
import os
from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        previous_umask = os.umask(0o022 if IS_CONTROL else 0o027)
        peer = site.start_peer()
        os.umask(previous_umask)
        mode = peer.state_directory.stat().st_mode & 0o777
        machine = site.create_machine("bookworm")
        mount_point = machine.root / "var/lib/pkgswarm-peer"
        mount_point.mkdir()
        site.mount_file_system(mount_point, "--bind", peer.state_directory)
        machine.enable_peer(peer).require_success("apt-get update --error-on=any && pkgswarm hold")
        findings = json.loads(machine.run_script("pkgswarm doctor --json 2>/dev/null").output)
        severity = next(finding["severity"] for finding in findings if finding["check"] == "apt")
        peer.kill_process()
        site.publish_suite([("hello", "2", 1000)])
        result = machine.run_script("apt-get update && apt-get install -y hello")
        candidate = machine.get_candidate("hello")
        return candidate == "1", (f"state directory mode {mode:o}, doctor's apt check {severity}; held at version 1, apt exit "
                                  f"{result.returncode}, candidate {candidate}, installed {machine.get_installed_version('hello')}")


run_check(check_promise)
