#!/usr/bin/env python3
"""The manual in the Debian package links only to files that the package has.

Expected: every relative link resolves. The control omits the README, which links to the tests.
"""
from lib import IS_CONTROL
import re
from lib.operations import DebianRoot, run_scenario


def check_promise(swarm):
    with DebianRoot(swarm.directory) as root:
        root.run_shell(f"dpkg-deb --extract {root.add_package()} /extracted").check_returncode()
        directory = root.directory / "extracted/usr/share/doc/pkgswarm"
        targets = [page.parent / target for page in directory.glob("docs/**/*.md" if IS_CONTROL else "**/*.md")
                   for target in re.findall(r"\]\(([^):#]+)[)#]", page.read_text())]
        assert targets, "the manual has no links"
        dead_count = sum(not target.exists() for target in targets)
        return dead_count == 0, f"{dead_count} of {len(targets)} links are dead"


run_scenario(check_promise)
