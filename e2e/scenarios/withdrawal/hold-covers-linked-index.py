#!/usr/bin/env python3
"""HW10: on hold, apt installs no later version from a local mirror whose index it has linked.

Trigger: the source is a file: mirror with uncompressed indexes, which apt links instead of copying. After the hold, that mirror
gets a later release, and apt installs without an update.
Expected, on apt 2.6 and apt 3: the later version is not installed. In the control the mirror stays, and the held version installs.
"""
from lib import IS_CONTROL

import lzma
import re

from lib.check import run_check
from lib.site import RELEASES, start_site

INDEX_PATH = "dists/stable/main/binary-amd64/Packages"


def publish_version(site, version):
    site.archive.write_suite([("hello", version, 1000)], uses_by_hash=False)
    index_path, release_path = site.archive.directory / INDEX_PATH, site.archive.directory / "dists/stable/Release"
    index_path.write_bytes(lzma.decompress(index_path.with_suffix(".xz").read_bytes()))
    for suffix in ".gz", ".xz":
        index_path.with_suffix(suffix).unlink()
    release_path.write_text(re.sub(r".*Packages\.[gx]z\n", "", release_path.read_text()))
    site.archive.key.sign_suite(site.archive.directory)
    site.cluster.publish_archive()
    site.synchronize_mirror()


def check_promise():
    with start_site() as site:
        publish_version(site, "1")
        peer, machines = site.start_peer(), {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            (machine.root / "srv/mirror").mkdir()
            site.mount_file_system(machine.root / "srv/mirror", "--bind", site.mirror.directory)
            machine.enable_peer(peer).write_file("etc/apt/sources.list", "deb file:/srv/mirror stable main\n")
            machine.write_file("etc/apt/apt.conf.d/99uncompressed", 'Acquire::GzipIndexes "false";\n')
            machine.require_success("apt-get update --error-on=any && test -L /var/lib/apt/lists/*_Packages")
        peer.run_command("hold")
        if not IS_CONTROL:
            publish_version(site, "2")
        for machine in machines.values():
            machine.run_script("apt-get --yes install hello")
        versions = {machine.get_installed_version("hello") for machine in machines.values()}
        expected = {"1" if IS_CONTROL else None}
        return versions == expected, f"installed version of hello: expected {expected}, actual {versions}"


run_check(check_promise)
