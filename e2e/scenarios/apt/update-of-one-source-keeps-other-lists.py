#!/usr/bin/env python3
"""P6: an update of one other source leaves the archive's lists usable.

Trigger: the lists are ahead of the mirror and the origin is down. python-apt then updates only another sources file, with
Cache.update(sources_list=...). With --joined-options, `apt-get -qo Dir::Etc::sourcelist=...` does so.
Expected, on apt 2.6 and apt 3: `apt-get install tool` succeeds; the mirror has that package in both generations.
The control updates that file with `apt-get -o ...`, whose options the hook reads.
"""
# variants: --joined-options
from lib import IS_CONTROL

import sys

from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

OPTION = "-o" if IS_CONTROL else "-qo"
COMMAND = f"apt-get update {OPTION} Dir::Etc::sourcelist=/root/vendor.list -o Dir::Etc::sourceparts=- -o APT::Get::List-Cleanup=0"
if len(sys.argv) == 1:
    COMMAND = """python3 -c 'import apt; apt.Cache().update(sources_list="/root/vendor.list")'"""


def check_promise():
    with start_site() as site:
        vendor_archive = SignedArchive(site.cluster.directory / "vendor", site.archive.key)
        vendor_archive.write_suite([("vendor-tool", "1", 10)], suite="vendor")
        vendor_mirror = Mirror(vendor_archive.directory, host="127.0.0.4")
        site.publish_suite([("hello", "1", 10), ("tool", "1", 10)])
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        peer.wait_for_generation(site.publish_suite([("hello", "2", 10), ("tool", "1", 10)], synchronizes_mirror=False))
        for machine in machines:
            machine.update_until_candidate("hello", "2")
        site.cluster.origin.stop_process()
        errors = []
        for machine in machines:
            machine.write_file("root/vendor.list", f"deb {vendor_mirror.url} vendor main\n")
            print(machine.require_success(COMMAND))
            result = machine.run_script("apt-get --yes install tool")
            if result.returncode:
                errors.append(f"{machine.release}: exit code: expected 0, actual {result.returncode}: {result.output.splitlines()[-1]}")
        return not errors, "; ".join(errors) or "tool is installed"


run_check(check_promise)
