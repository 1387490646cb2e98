#!/usr/bin/env python3
"""P6: a request that needs no withdrawn file gets the same version as with stock apt.

`stable` has version 2 of the installed `faulty`, and `backports` (NotAutomatic, ButAutomaticUpgrades) has version 3.
Trigger: version 2 is withdrawn. Then `apt-get install -t backports faulty`. Expected: version 3.
With --dependency, the request names `tool` of backports, which needs version 3. Expected: version 3.
With --withdrawn-backport, version 3 is withdrawn instead. Expected: the request fails, and version 1 stays.
With --ordinary-suite, `backports` has the default priority, no suite has version 1, and the request is for `-t stable`. Expected: the same.
With --unlisted, no suite has the installed version, and an upgrade precedes the request. Expected: the upgrade does not install version 3.
The control withdraws nothing, and expects the requested suite's version.
"""
# variants: --dependency --withdrawn-backport --unlisted --ordinary-suite
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

WITHDRAWN_VERSION = "3" if "--withdrawn-backport" in sys.argv else "2"
REQUESTED_NAME = "tool" if "--dependency" in sys.argv else "faulty"
IS_ORDINARY = "--ordinary-suite" in sys.argv
REQUESTED_SUITE, REQUESTED_VERSION = ("stable", "2") if IS_ORDINARY else ("backports", "3")


def check_promise():
    with start_site() as site:
        site.archive.write_suite([("faulty", "3", 10), ("tool", "1", 10, "amd64", "Depends: faulty (>= 3)\n")], suite="backports",
                                 fields="" if IS_ORDINARY else "NotAutomatic: yes\nButAutomaticUpgrades: yes\n")
        site.publish_suite([("faulty", "1", 10), ("faulty", "2", 10)])
        peer, errors = site.start_peer("--prefetch=off"), []
        machines = [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", "".join(f"deb {site.mirror.url} {suite} main\n" for suite in ("stable", "backports")))
            machine.enable_peer(peer).require_success("apt-get update && apt-get --yes install faulty=1")
        if IS_ORDINARY or "--unlisted" in sys.argv:
            site.publish_suite([("faulty", "2", 10)])
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", "--reason", "corrupts data", f"pool/main/faulty_{WITHDRAWN_VERSION}_amd64.deb")
        expected = (100, "1") if WITHDRAWN_VERSION == REQUESTED_VERSION and not IS_CONTROL else (0, REQUESTED_VERSION)
        for machine in machines:
            print(machine.require_success("apt-get update"))
            if "--unlisted" in sys.argv:
                print(machine.require_success("apt-get --yes dist-upgrade"))
                if (version := machine.get_installed_version("faulty")) != ("2" if IS_CONTROL else "1"):
                    errors.append(f"{machine.release}: the upgrade installed version {version}")
            result = machine.run_script(f"apt-get --yes install -t {REQUESTED_SUITE} {REQUESTED_NAME}")
            print(result.output)
            if (actual := (result.returncode, machine.get_installed_version("faulty"))) != expected:
                errors.append(f"{machine.release}: exit code and version: expected {expected}, actual {actual}")
            elif result.returncode and "corrupts data" not in result.output:
                errors.append(f"{machine.release}: expected the reason, actual {result.output[-300:]!r}")
        return not errors, "; ".join(errors) or "apt selected the requested suite"


run_check(check_promise)
