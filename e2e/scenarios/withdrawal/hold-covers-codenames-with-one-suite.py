#!/usr/bin/env python3
"""HW10, HW12: on hold, apt installs no later version of a held suite.

Trigger: the distributions `bookworm` and `trixie` both have "Suite: stable", as vendors' archives often do. The mirror has a later
`bookworm` than the swarm, and the swarm has a `trixie` with an even later Date, as while `serve` still downloads the other one.
apt updates, the peer is put on hold, and apt updates again. With --other-mirror, the lists come after the hold from a mirror outside the roster.
Expected, on apt 2.6 and apt 3: hello 2, which the held generation lacks, is not installed. In the control, each has its own Suite.
"""
# variants: --other-mirror
from lib import IS_CONTROL

import shutil
import sys

from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def write_distribution(archive, codename, packages):
    archive.write_suite(packages, suite=codename)
    release_path = archive.directory / f"dists/{codename}/Release"
    if not IS_CONTROL:
        release_path.write_text(release_path.read_text().replace(f"Suite: {codename}", "Suite: stable"))
    archive.key.sign_suite(archive.directory, suite=codename)


def check_promise():
    with start_site() as site:
        write_distribution(site.archive, "bookworm", [("hello", "1", 20_000)])
        site.cluster.publish_archive()
        site.synchronize_mirror()
        upstream = SignedArchive(site.mirror.directory, site.archive.key)
        upstream.release_time = site.archive.release_time
        write_distribution(upstream, "bookworm", [("hello", "2", 20_000)])
        write_distribution(upstream, "trixie", [("tool", "1", 1000)])
        shutil.copytree(upstream.directory / "dists/trixie", site.archive.directory / "dists/trixie")
        shutil.copy(upstream.directory / "pool/main/tool_1_amd64.deb", site.archive.directory / "pool/main")
        generation, peer = site.cluster.publish_archive(), site.start_peer()
        peer.wait_for_generation(generation)
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        other_mirror = Mirror(site.mirror.directory, host="127.0.0.4")
        for machine in machines.values():
            url = other_mirror.url if "--other-mirror" in sys.argv else site.mirror.url
            machine.write_file("etc/apt/sources.list", f"deb {url} bookworm main\n")
            if "--other-mirror" not in sys.argv:
                machine.require_success("apt-get update --error-on=any")
        peer.run_command("hold")
        for machine in machines.values():
            print(machine.run_script("apt-get update; apt-get --yes install hello").output)
        versions = {release: machine.get_installed_version("hello") for release, machine in machines.items()}
        return "2" not in versions.values(), f"hello on hold: expected 1 or None, actual {versions}"


run_check(check_promise)
