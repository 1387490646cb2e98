#!/usr/bin/env python3
"""apt-get keeps what it downloads in its cache by default, so that an administrator can return to the previous version.

Trigger: the archive lists Plain-Hashes, and the peer has not prefetched. A machine with pkgswarm and one without run
`apt-get upgrade` to version 2, and then to version 3, which replaces version 2 in the archive as reprepro does.
Each then installs version 2 from apt's cache.
Expected: the rollback succeeds on both. In the control the archive has no Plain-Hashes.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import build_application, start_plain_site

ROLLBACK = "dpkg --install /var/cache/apt/archives/alpha_2_all.deb"


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages, lists_hashes=not IS_CONTROL)
        machine, peer = site.create_swarm_machine("bookworm", "--prefetch", "off", keeps_downloads=True)
        stock_machine = site.create_installed_machine("bookworm")
        for version in "23":
            if version == "3":
                site.publish_packages([build_application(site.cluster.directory, name, "3") for name in ("alpha", "beta")], lists_hashes=not IS_CONTROL)
                peer.wait_for_generation(site.generation)
            for upgraded_machine in machine, stock_machine:
                upgraded_machine.require_success("apt-get update --error-on=any && apt-get --yes upgrade")
                assert upgraded_machine.get_installed_version("alpha") == version
        stock_machine.require_success(ROLLBACK)
        result = machine.run_script(ROLLBACK)
        return result.returncode == 0, (
            f"exit code of the rollback: expected 0 as with stock apt, actual {result.returncode}: {result.output.strip().splitlines()[-1]}")


run_check(check_promise)
