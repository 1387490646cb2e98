#!/usr/bin/env python3
"""P6: `apt-get update` succeeds with pkgswarm if it does with stock apt.

Trigger: the machine's mirror lacks the newest publish of an archive whose Release has only SHA-512 hashes. The peer is healthy.
With --stopped-peer the archive has SHA-256 and no by-hash paths; the peer stops after one update, and the owner adds an architecture.
Expected: the update succeeds.
--control synchronizes the mirror.
"""

# variants: --stopped-peer
from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.site import RELEASES, start_site

STOPS_PEER = "--stopped-peer" in sys.argv


def check_promise():
    with start_site() as site:
        def publish_version(version, synchronizes_mirror):
            algorithm = "SHA256" if STOPS_PEER else "SHA512"
            paragraph = site.archive.write_package("library", version, 1000, "i386", algorithm=algorithm)
            site.publish_suite([("hello", version, 1000)], synchronizes_mirror, algorithm=algorithm, uses_by_hash=not STOPS_PEER,
                               indexes={"main/binary-i386/Packages": paragraph.encode()})

        publish_version("1", True)
        peer = site.start_peer()
        machines = {"stock apt": site.create_machine("trixie"),
                    **{release: site.create_machine(release).enable_peer(peer) for release in RELEASES}}
        publish_version("2", IS_CONTROL)
        if STOPS_PEER:
            for machine in machines.values():
                machine.require_success("apt-get update --error-on=any && dpkg --add-architecture i386")
            peer.stop_process()
        results = {name: machine.run_script("apt-get update --error-on=any") for name, machine in machines.items()}
        assert results["stock apt"].returncode == 0, results["stock apt"].output
        return not any(result.returncode for result in results.values()), "; ".join(
            f"{name}: exit code {result.returncode}, {find_error(result.output)}" for name, result in results.items())


run_check(check_promise)
