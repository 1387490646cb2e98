#!/usr/bin/env python3
"""P6: after `apt update`, an installation succeeds with pkgswarm if it does with stock apt.

Trigger: apt gets the lists of a generation that its mirror lacks, and the only content server stops. No upgrade is pending.
The user runs `apt-get update`, and installs a package that is not installed and has a later version in that generation.
After a failure, the user follows the error's advice twice: `apt-get update`, and the same installation.
Expected, on apt 3 (--bookworm: apt 2.6): the package is installed. The control's origin keeps running.
With --stock, the origin stops too, but apt does not use pkgswarm.
"""
# variants: --bookworm --stock
from lib import IS_CONTROL

import sys

from lib.apt import find_error
from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        machine = site.create_machine("bookworm" if "--bookworm" in sys.argv else "trixie")
        machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "0";\n')
        peer = site.start_peer()
        if "--stock" not in sys.argv:
            machine.enable_peer(peer)
        peer.wait_for_generation(site.publish_suite([("hello", "2", 20_000)], synchronizes_mirror=False))
        for _ in range(10):  # On a loaded host, the origin can miss the probe's timeout of 0.8 s.
            machine.require_success("apt-get update --error-on=any")
            if "--stock" in sys.argv or machine.get_candidate("hello") == "2":
                break
        else:
            raise RuntimeError("the candidate of hello is not 2 after 10 updates")
        if not IS_CONTROL:
            site.cluster.origin.kill_process()
        for update_count in 1, 2, 3:
            machine.require_success("apt-get update --error-on=any")
            if (result := machine.run_script("apt-get --yes install hello")).returncode == 0:
                break
        return result.returncode == 0, f"exit code {result.returncode} after {update_count} updates, {find_error(result.output)}"


run_check(check_promise)
