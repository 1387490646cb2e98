#!/usr/bin/env python3
"""P6: an upgrade that fits apt's cache with stock apt also fits with pkgswarm.

Trigger: the cache is a file system of 20 MB, and the plain form of a package of 0.5 MB has 30 MB.
Expected: dpkg gets the published file. The control's cache has 200 MB, and dpkg gets the plain form.
"""
# variants: --late
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import CACHE_PATH, build_application, start_plain_site


def check_promise():
    with start_plain_site() as site:
        site.new_packages = [build_application(site.cluster.directory, "alpha", "2", {"usr/lib/alpha/zeros": bytes(30_000_000)})]
        site.publish_packages(site.new_packages)
        machine, peer = site.create_swarm_machine("bookworm")
        site.mount_file_system(machine.root / CACHE_PATH, "-t", "tmpfs", "-o", f"size={200 if IS_CONTROL else 20}m", "tmpfs")
        result = machine.run_script("apt-get -y upgrade")
        expected = (["plain"], 1, 0) if IS_CONTROL else (["published"], 0, 0)
        actual = site.describe_forms(machine), peer.get_status()["plain_package_total"], result.returncode
        return actual == expected, f"forms, plain rebuilds and exit code: expected {expected}, actual {actual}"


run_check(check_promise)
