#!/usr/bin/env python3
"""P6: Plain-Hashes fails no update that succeeds with stock apt, and another repository gets no request for it.

Trigger: the peer and the origin are down, and the archive's mirror lacks the list that its release file names, as one of
debmirror does. So do another repository and a file: source. With --stale they have a list with other content instead.
Expected, on apt 2.6 and apt 3: two updates succeed without a warning, and dpkg gets the published files.
The control keeps the lists, and has no other http repository.
"""
# variants: --stale
from lib import IS_CONTROL

import gzip
import re
import shutil
import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.plain import LIST_PATH, start_plain_site
from lib.site import RELEASES


def damage_list(directory):
    for suffix, content in {"": b"Plain-Hashes 1\n", ".gz": gzip.compress(b"Plain-Hashes 1\n")}.items():
        (directory / f"{LIST_PATH}{suffix}").unlink()
        if "--stale" in sys.argv:
            (directory / f"{LIST_PATH}{suffix}").write_bytes(content)


def check_promise():
    with start_plain_site() as site:
        site.publish_packages(site.new_packages)
        machines, other = [site.create_swarm_machine(release) for release in RELEASES], Mirror(site.cluster.directory / "other")
        site.write_signed_suite(other.directory, site.old_packages)
        for node in [site.cluster.origin, *(peer for _, peer in machines)]:
            node.kill_process()
        for directory in [] if IS_CONTROL else [site.mirror.directory, other.directory]:
            damage_list(directory)
        for machine, _ in machines:
            shutil.copytree(other.directory, machine.root / "repository")
            machine.write_file("etc/apt/sources.list.d/other.list",
                               "deb file:/repository stable main\n" + ("" if IS_CONTROL else f"deb {other.url} stable main\n"))
            result = machine.run_script("rm /var/lib/apt/lists/*_* && apt-get update && apt-get update && apt-get -y upgrade")
            if (errors := re.findall(r"(?m)^[EW]:.*", result.output)) or result.returncode:
                return False, f"{machine.release}: expected no error, actual exit code {result.returncode} and {errors}"
            if (forms := site.describe_forms(machine)) != ["published"] * 2:
                return False, f"{machine.release}: forms: expected published, actual {forms}"
        paths = [request.path for request in other.requests if "Plain-Hashes" in request.path]
        return not paths, f"requests for the other repository's list: expected none, actual {paths}"


run_check(check_promise)
