#!/usr/bin/env python3
"""docs/guides/archives.md: a hold affects only its own archive, also if another one's source is a remote mirror list.

Trigger: two archives have suites of one identity. The distribution's source becomes a mirror+http list, and the company
archive is held before a publish of both. With --named, `apt enable --archive-url` has named that list.
With --compressed, the list is a gzip file, and apt is 2.6. Later the list's server loses the list.
Expected: apt updates the distribution, and keeps the company's lists. The failed update deletes no lists.
Once the distribution is held too, the hook deletes the later lists that apt's own methods fetch through the list.
The control keeps the distribution's http source.
"""
# variants: --named --compressed
from lib import IS_CONTROL

import gzip
import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.twoarchives import start_two_archives

IS_COMPRESSED = "--compressed" in sys.argv


def check_promise():
    with start_two_archives() as archives:
        machine = archives.create_machine("bookworm" if IS_COMPRESSED else "trixie")
        list_path, content = machine.root / "tmp/mirrors", f"{archives.distribution.url}\n".encode()
        if IS_COMPRESSED:
            list_path, content = list_path.with_suffix(".gz"), gzip.compress(content)
        list_path.write_bytes(content)
        list_uri = f"mirror+{Mirror(list_path.parent).url}/{list_path.name}"
        if not IS_CONTROL:
            machine.write_file("etc/apt/sources.list", f"deb {list_uri} stable main\n")
        if "--named" in sys.argv:
            machine.require_success(f"pkgswarm apt enable --archive-url {list_uri}")
        machine.require_success("apt-get update && apt-get install --yes hello tool && pkgswarm hold --name company")
        archives.publish_version(2)
        actual = [machine.run_script("apt-get update").returncode, machine.get_candidate("hello"), machine.get_candidate("tool")]
        list_path.unlink()
        machine.run_script("apt-get update")
        actual.append(machine.get_candidate("hello"))

        list_path.write_bytes(content)
        machine.require_success("pkgswarm hold")
        archives.publish_version(3)
        output = machine.run_script("PKGSWARM_USE_STOCK_METHOD=1 apt-get update").output
        actual.append("deleted the lists" in output and machine.get_candidate("hello") != "3")
        expected = [0, "2", "1", "2", True]
        return actual == expected, ("exit code, candidates of hello and tool, hello's after the failure, and whether its own "
                                    f"hold applies: expected {expected}, actual {actual}")


run_check(check_promise)
