#!/usr/bin/env python3
"""P6, and the rule for a withdrawn candidate, for unattended-upgrade with only the security suite allowed.

`security` has version 2 of `faulty` and of `other`, and `updates` has version 3 of `faulty`.
Trigger: version 3 is withdrawn, which unattended-upgrade would never select. Expected: both packages get version 2, as with stock apt.
With --security, version 2 of `faulty` is withdrawn instead. Expected: `other` gets version 2.
With --apt, `apt-get upgrade` runs beside the withdrawn version 3. Expected: `faulty` stays, and `other` gets version 2.
--security-candidate does the same with version 3 in `stable-security`, as after a point release of Debian.
The control withdraws nothing.
"""
# variants: --security --apt --security-candidate
# expected-failure --apt: actual \['1', '1'\]; exit code 100
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.site import start_site

WITHDRAWN_VERSION = "2" if "--security" in sys.argv else "3"
USES_APT = "--apt" in sys.argv or "--security-candidate" in sys.argv
CANDIDATE_SUITE = "stable-security" if "--security-candidate" in sys.argv else "updates"


def check_promise():
    with start_site() as site:
        site.archive.write_suite([("faulty", "3", 10)], suite=CANDIDATE_SUITE)
        site.archive.write_suite([("faulty", "2", 10), ("other", "2", 10)], suite="security")
        site.publish_suite([("faulty", "1", 10), ("other", "1", 10)])
        machine = site.create_machine("bookworm")
        machine.write_file("etc/apt/sources.list", "".join(f"deb {site.mirror.url} {suite} main\n" for suite in ("stable", "security", CANDIDATE_SUITE)))
        machine.write_file("etc/apt/apt.conf.d/52origins", 'Unattended-Upgrade::Origins-Pattern { "origin=Test,archive=security"; };\n')
        machine.enable_peer(site.start_peer()).require_success("apt-get update && apt-get --yes install faulty=1 other=1")
        if not IS_CONTROL:
            site.cluster.origin.run_command("withdraw", f"pool/main/faulty_{WITHDRAWN_VERSION}_amd64.deb")
        result = machine.run_script(f"apt-get update && {'apt-get --yes upgrade' if USES_APT else 'unattended-upgrade --verbose'}")
        print(result.output)
        expected = ["1" if (USES_APT or WITHDRAWN_VERSION == "2") and not IS_CONTROL else "3" if USES_APT else "2", "2"]
        actual = [machine.get_installed_version(name) for name in ("faulty", "other")]
        return actual == expected, f"versions of faulty and other: expected {expected}, actual {actual}; exit code {result.returncode}"


run_check(check_promise)
