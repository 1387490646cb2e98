#!/usr/bin/env python3
"""P6: an upgrade with plain packages leaves the same files and the same dpkg database as stock apt, and prints the same,
apart from the path of each file, and the line "Fetched", in which apt 3 counts no local file.

Trigger: the archive signs Plain-Hashes, and the peer has the installed files. Expected, on apt 2.6 and apt 3: dpkg gets
plain packages, the machine equals one with stock apt, and apt's cache has no plain package afterwards. With --apt the
program is apt instead of apt-get. The control's archive has no list, so dpkg gets the published files.
"""
# variants: --apt --late
from lib import IS_CONTROL

import re
import sys

from lib.check import run_check
from lib.plain import CACHE_PATH, start_plain_site
from lib.site import RELEASES

PROGRAM = "apt" if "--apt" in sys.argv else "apt-get"
DESCRIBE_SCRIPT = """cd /
find usr/lib/alpha usr/lib/beta usr/share/doc/alpha etc/alpha.conf -printf '%p %y %m %U %G %n %l\\n' -type f -printf '%s %T@\\n' | sort
find usr/lib/alpha usr/lib/beta etc/*.conf opt var/lib/dpkg/info/alpha.* var/lib/dpkg/info/beta.* var/lib/dpkg/status -type f | sort | xargs sha256sum
dpkg --verify alpha beta; dpkg --audit"""


def upgrade_machine(machine):
    output = machine.require_success(f"{PROGRAM} --yes upgrade")
    # dpkg names the file that it unpacks.
    output = re.sub(r"(?m)^(Preparing to unpack \.\.\./)(?:\S+/)?(\S+?)(?:\.[0-9a-f]{64}\.plain)?\.deb ", r"\1\2.deb ", output)
    # The duration and the host's free space vary.
    return re.sub(r"(?m)^(Fetched .*) in .*|/ .* available$", r"\1", output) + machine.require_success(DESCRIBE_SCRIPT)


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages, lists_hashes=not IS_CONTROL)
        expected_forms = ["published" if IS_CONTROL else "plain"] * 2
        for release in RELEASES:
            stock_machine, (machine, _) = site.create_installed_machine(release), site.create_swarm_machine(release)
            stock_machine.require_success("apt-get update --error-on=any")
            expected, actual = upgrade_machine(stock_machine).splitlines(), upgrade_machine(machine).splitlines()
            if release == "trixie" and not IS_CONTROL:
                expected = [line for line in expected if not line.startswith("Fetched ")]
            if (forms := site.describe_forms(machine)) != expected_forms:
                return False, f"{release}: forms: expected {expected_forms}, actual {forms}"
            if actual != expected:
                return False, f"{release}: differing lines: {sorted(set(expected) ^ set(actual))}"
            leftovers = [path.name for path in (machine.root / CACHE_PATH).rglob("*.deb*")]
            if leftovers and not IS_CONTROL:
                return False, f"{release}: files in apt's cache: expected none, actual {leftovers}"
        return True, f"{len(actual)} lines are equal"


run_check(check_promise)
