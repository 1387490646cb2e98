#!/usr/bin/env python3
"""P6: `--no-download` installs what an earlier run of apt has downloaded.

Trigger: a hook stops apt between the download of plain packages and dpkg. apt then rejects them because of their size,
and starts no method. Expected: `apt-get --no-download upgrade` succeeds. The control's archive has no list.
"""
# expected-failure: exit code: expected 0, actual 100
from lib import IS_CONTROL

from lib.check import run_check
from lib.plain import start_plain_site


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages, lists_hashes=not IS_CONTROL)
        machine, _ = site.create_swarm_machine("trixie")
        forms, result = site.run_until_dpkg(machine, "apt-get -y upgrade")
        assert len(forms) == 2, result.output
        result = machine.run_script("apt-get -y --no-download upgrade")
        return not result.returncode, f"exit code: expected 0, actual {result.returncode}"


run_check(check_promise)
