#!/usr/bin/env python3
"""docs/guides/archives.md: a hold affects only its own archive, also if another one's source is a remote mirror list.

Trigger: two archives have suites of one identity. The distribution's source becomes a mirror+http list, and the company
archive is held before a publish of both. With --named, `apt enable --archive-url` has named that list.
Expected: apt updates the distribution, and keeps the company's lists. The control keeps the distribution's http source.
"""
# variants: --named
# expected-failure: actual \('1', '1'\)
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.twoarchives import start_two_archives


def check_promise():
    with start_two_archives() as archives:
        machine = archives.create_machine("trixie")
        machine.write_file("tmp/mirrors", f"{archives.distribution.url}\n")
        list_uri = f"mirror+{Mirror(machine.root / 'tmp').url}/mirrors"
        if not IS_CONTROL:
            machine.write_file("etc/apt/sources.list", f"deb {list_uri} stable main\n")
        if "--named" in sys.argv:
            machine.require_success(f"pkgswarm apt enable --archive-url {list_uri}")
        machine.require_success("apt-get update && apt-get install --yes hello tool && pkgswarm hold --name company")
        archives.publish_version(2)
        machine.run_script("apt-get update")
        actual = machine.get_candidate("hello"), machine.get_candidate("tool")
        return actual == ("2", "1"), f"candidates of hello and tool: expected ('2', '1'), actual {actual}"


run_check(check_promise)
