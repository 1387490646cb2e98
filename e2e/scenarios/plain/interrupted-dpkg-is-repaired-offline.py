#!/usr/bin/env python3
"""P3: apt repairs an interrupted installation of plain packages without a download, as stock apt does from its cache.

Trigger: dpkg and apt are killed after dpkg has replaced the files of alpha, which were the base of its delta. With --dpkg,
apt survives and runs its hooks. The peer and all servers are then down. With --corrupt, the saved file of alpha changes,
and with --withdrawn the publisher withdraws alpha; the servers keep running for both.
Expected, on apt 2.6 and apt 3: the next upgrade installs the right plain packages, and leaves none in the cache. It takes the
published file in place of a corrupt one, and refuses a withdrawn one. With --apt-get, that upgrade keeps its downloads, as
apt-get does by default. The control stops no server.
"""
# variants: --dpkg --corrupt --withdrawn --apt-get --late
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.plain import CACHE_PATH, locate_plain_file, start_plain_site
from lib.site import RELEASES

VARIANT = "--control" if IS_CONTROL else "".join(sys.argv[1:])
KILLING_SCRIPT = f"#!/bin/sh\nif rm /interrupt 2>/dev/null; then kill -9 {'$PPID' if VARIANT == '--dpkg' else 0}; fi\n"


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machines = [site.create_swarm_machine(release) for release in RELEASES]
        for machine, peer in machines:
            machine.write_file("var/lib/dpkg/info/alpha.postrm", KILLING_SCRIPT, 0o755)
            result = machine.run_script("touch /interrupt; apt-get -y upgrade")
            assert site.describe_forms(machine) == ["plain"] * 2 and result.returncode, result.output
            peer.kill_process()
            if VARIANT == "--apt-get":
                (machine.root / "etc/apt/apt.conf.d/50downloads").unlink()
            if VARIANT == "--corrupt":
                with open(locate_plain_file(machine, site.new_packages[0]), "r+b") as file:
                    file.write(b"corrupt")
        if VARIANT == "--withdrawn":
            site.cluster.origin.run_command("withdraw", site.new_packages[0].archive_path)
        elif VARIANT in ("", "--dpkg", "--apt-get"):
            for server in site.cluster.servers:
                server.kill_process()
            site.mirror.intercept = lambda handler: handler.send_content(404, b"")
        for machine, _ in machines:
            result = machine.run_script("dpkg --configure -a; apt-get -y upgrade")
            if VARIANT == "--withdrawn":
                if not result.returncode or "withdrawn" not in result.output:
                    return False, f"{machine.release}: expected a refusal, actual {result.output[-200:]!r}"
                if locate_plain_file(machine, site.new_packages[0]).exists():
                    return False, f"{machine.release}: the withdrawn plain package is still in the cache"
                continue
            expected = ["published" if VARIANT == "--corrupt" else "plain", "plain"], 0, []
            actual = site.describe_forms(machine), result.returncode, list((machine.root / CACHE_PATH).rglob("*.plain*"))
            if actual != expected:
                return False, f"{machine.release}: forms, exit code and saved files: expected {expected}, actual {actual}"
        return True, "both machines have the expected result"


run_check(check_promise)
