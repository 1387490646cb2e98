#!/usr/bin/env python3
"""P6: Plain-Hashes fails no update that succeeds with stock apt, and another repository gets no request for it.

Trigger: the peer and the origin are down, and the archive's mirror lacks the list that its release file names, as one of
debmirror does. So do another repository and a file: source. With --stale they have a list with other content instead.
With --ulimit, pkgswarm cannot start. With --uninstalled, its binary is gone, and `apt disable` has not run.
Expected, on apt 2.6 and apt 3: two updates succeed without a warning or an Err line for the list, and dpkg gets the published files.
The control keeps the lists, and has no other http repository.
"""
# variants: --stale --ulimit --uninstalled
from lib import IS_CONTROL

import re
import shutil
import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.plain import LIST_PATH, start_plain_site
from lib.site import RELEASES

LIMIT = "ulimit -d 200000; " if "--ulimit" in sys.argv else ""


def damage_list(directory):
    (directory / LIST_PATH).unlink()
    if "--stale" in sys.argv:
        (directory / LIST_PATH).write_text("Plain-Hashes 1\n")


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
            if "--uninstalled" in sys.argv:
                site.mount_file_system(machine.root / "usr/bin/pkgswarm", "--bind", "/dev/null")
            shutil.copytree(other.directory, machine.root / "repository")
            machine.write_file("etc/apt/sources.list.d/other.list",
                               "deb file:/repository stable main\n" + ("" if IS_CONTROL else f"deb {other.url} stable main\n"))
            result = machine.run_script(LIMIT + "rm /var/lib/apt/lists/*_* && apt-get update && apt-get update && apt-get -y upgrade")
            if (errors := re.findall(r"(?m)^[EW]:.*|^Err.*Plain-Hashes", result.output)) or result.returncode:
                return False, f"{machine.release}: expected no error, actual exit code {result.returncode} and {errors}"
            if (forms := site.describe_forms(machine)) != ["published"] * 2:
                return False, f"{machine.release}: forms: expected published, actual {forms}"
        paths = [request.path for request in other.requests if "Plain-Hashes" in request.path]
        return not paths, f"requests for the other repository's list: expected none, actual {paths}"


run_check(check_promise)
