#!/usr/bin/env python3
"""holds-and-withdrawals.md: the hook checks each package, "including those from apt's cache ..., also nala's".

Trigger: the archive's file name differs from apt's name in its cache (here it has the epoch, as files of `apt-get download` do).
apt has downloaded the package, the publisher withdraws it, and the mirror refuses connections. Then nala installs it.
Expected: it is not installed. In the control, the version has no epoch, so both names are equal.
"""
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.site import start_site

VERSION = "2" if IS_CONTROL else "1:2"
PATH = f"pool/main/faulty_{VERSION.replace(':', '%3a')}_amd64.deb"


def check_promise():
    with start_site() as site:
        site.publish_suite([("faulty", VERSION, 10)])
        peer = site.start_peer()
        machine = site.create_machine("nala").enable_peer(peer)
        site.mount_file_system(machine.root / "dev/pts", "-t", "devpts", "-o", "newinstance,ptmxmode=666", "devpts")
        machine.require_success("apt-get update && apt-get --yes --download-only install faulty")
        site.cluster.origin.run_command("withdraw", PATH)
        site.mirror.shutdown()
        site.mirror.server_close()
        wait_until((peer.state_directory / "apt-withdrawn").read_text, "the peer has saved the withdrawal")
        result = machine.run_script("nala install --assume-yes --raw-dpkg faulty")
        print(result.output)
        actual = machine.get_installed_version("faulty")
        assert actual or "withdrawn" in result.output
        return actual is None, f"installed version of the withdrawn package: expected None, actual {actual}"


run_check(check_promise)
