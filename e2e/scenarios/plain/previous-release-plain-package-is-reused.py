#!/usr/bin/env python3
"""P3: the plain packages that the previous release has left in apt's cache are reused, and deleted after their installation.

Trigger: the previous release's method delivers plain packages, and apt stops before dpkg. pkgswarm is upgraded, and the peer and
all servers are down. With --during, pkgswarm is upgraded between the download and dpkg instead, and apt does not stop.
Expected: dpkg gets plain packages, and apt's cache is empty afterward. The control's first method is this release's.
"""
# variants: --during --late
from lib import IS_CONTROL

import os
import sys

from lib.check import run_check, wait_until
from lib.plain import CACHE_PATH, start_plain_site

WAITING_HOOK = 'DPkg::Pre-Install-Pkgs:: "cat >/dev/null; touch /waiting; while [ -e /waiting ]; do sleep 0.05; done";\n'


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machine, peer = site.create_swarm_machine("trixie")

        def install_binary(binary_path):
            site.mount_file_system(machine.root / "usr/bin/pkgswarm", "--bind", binary_path)
            machine.enable_peer(peer)

        if not IS_CONTROL:
            install_binary(os.environ["PKGSWARM_RELEASED_BINARY"])
        if "--during" in sys.argv:
            machine.write_file("etc/apt/apt.conf.d/95wait", WAITING_HOOK)
            process = machine.start_script("apt-get --yes upgrade")
            wait_until((machine.root / "waiting").exists, "apt has downloaded the packages", 60)
            install_binary(site.cluster.binary_path)
            (machine.root / "waiting").unlink()
            output = process.communicate(timeout=60)[0]
            assert process.returncode == 0, output
        else:
            forms, result = site.run_until_dpkg(machine, "apt-get --yes upgrade")
            assert forms == ["plain"] * 2, result.output
            install_binary(site.cluster.binary_path)
            for node in site.cluster.nodes:
                node.kill_process()
            site.mirror.intercept = lambda handler: handler.send_content(404, b"")
            machine.require_success("apt-get --yes upgrade")
        expected, actual = (["plain"] * 2, []), (site.describe_forms(machine), list((machine.root / CACHE_PATH).rglob("*.deb*")))
        return actual == expected, f"forms and files in apt's cache: expected {expected}, actual {actual}"


run_check(check_promise)
