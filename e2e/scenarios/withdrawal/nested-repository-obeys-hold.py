#!/usr/bin/env python3
"""On hold, `apt update` shows the held generation.

Trigger: the published archive has a second repository in its subdirectory `security`, and apt reaches that through a mirror list.
The peer is on hold, and the archive publishes a new version in that repository.
With --stopped-peer, the peer is stopped after that.
Expected: `apt-get update` keeps the held version.
--control uses the repository at the archive's root.
"""
# variants: --stopped-peer

from lib import IS_CONTROL

import sys

from lib.archive import SignedArchive
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        nested_archive = SignedArchive(site.archive.directory / "security", site.archive.key)

        def publish_version(version):
            nested_archive.write_suite([("hello", version, 1000)])
            site.publish_suite([("hello", version, 1000)])

        publish_version("1")
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/mirrors", site.mirror.url + ("\n" if IS_CONTROL else "/security\n"))
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors stable main\n")
            machine.require_success("apt-get update --error-on=any")
        peer.run_command("hold")
        publish_version("2")
        if "--stopped-peer" in sys.argv:
            peer.kill_process()
        results = [(machine.release, machine.run_script("apt-get update").returncode, machine.get_candidate("hello")) for machine in machines]
        return not any(version != "1" for _, _, version in results), " | ".join(
            f"{release}: exit code {exit_code}, candidate on hold: expected 1, actual {version}" for release, exit_code, version in results)


run_check(check_promise)
