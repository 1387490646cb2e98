#!/usr/bin/env python3
"""P6: a peer never breaks an installation.

Trigger: a peer that may write to apt's cache starts a prefetch between the download of plain packages and dpkg.
Its query of apt deletes each cached file whose size is not the published one.
Expected: the plain packages stay. The control's peer does not prefetch.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.plain import CACHE_PATH, locate_plain_file, start_plain_site


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machine, peer = site.create_swarm_machine("trixie")
        forms, result = site.run_until_dpkg(machine, "apt-get -y upgrade")
        assert forms == ["plain", "plain"], result.output
        if not IS_CONTROL:
            # The peer's apt runs outside the machine's root, where the methods of this file do not exist.
            (machine.root / "etc/apt/apt.conf.d/00-pkgswarm").unlink()
            peer.stop_process()
            peer.start_process("--prefetch", "installed")
            paths = [package.archive_path for package in site.new_packages]
            wait_until(lambda: all(peer.list_files()[path]["complete"] for path in paths), "the prefetch ended", 60)
        actual = sorted(path.name for path in (machine.root / CACHE_PATH).rglob("*.deb"))
        expected = [locate_plain_file(machine, package).name for package in site.new_packages]
        return actual == expected, f"apt's cache: expected {expected}, actual {actual}"


run_check(check_promise)
