#!/usr/bin/env python3
"""Every path that puts lists ahead records that; P6: "apt disable" leaves lists with which stock apt works.

The archive is signed. The machine lacks its key, so the source has trusted=yes, and --archive-url names it.
Trigger: an update puts the lists ahead of the mirror, and the owner runs "pkgswarm apt disable". With --outage, the origin stops instead.
Expected, on apt 2.6 and apt 3: after the next update, the upgrade exits 0. The control's machine has the key.
"""
# variants: --outage
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        peer = site.start_peer()
        machines = {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            machine.write_file("etc/apt/sources.list", f"deb [trusted=yes] {site.mirror.url} stable main\n")
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "0";\n')
            if not IS_CONTROL:
                machine.require_success("rm /etc/apt/trusted.gpg.d/test.gpg")
            machine.enable_peer(peer).require_success("apt-get update && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 20_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False))
        for machine in machines.values():
            print(machine.require_success("apt-get update; ls -R /var/lib/apt/lists"))
            assert machine.get_candidate("hello") == "3", "the lists are not ahead"
        if "--outage" in sys.argv:
            site.cluster.origin.kill_process()
        results = {}
        for release, machine in machines.items():
            if "--outage" not in sys.argv:
                print(machine.require_success("pkgswarm apt disable"))
            result = machine.run_script("apt-get update; apt-get --yes upgrade")
            print(result.output)
            results[release] = result.returncode, machine.get_installed_version("hello")
        return set(results.values()) == {(0, "2")}, f"exit code and version: expected (0, '2'), actual {results}"


run_check(check_promise)
