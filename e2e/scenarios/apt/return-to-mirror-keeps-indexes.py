#!/usr/bin/env python3
"""P6: an update that is interrupted, or limited to another component of the suite, leaves the other lists usable.

The lists are ahead of the mirror, and the origin is down. Trigger: SIGINT ends `apt-get update` before its first download, during a later hook.
With --component, python-apt instead updates only a sources file that has the component `extra` of the same suite.
Expected, on apt 2.6 and apt 3: `apt-get install tool` succeeds; the mirror has that package in both generations.
The control keeps the origin running.
"""
# variants: --component
# intermittent-failure: Unable to locate package tool
# intermittent-failure --component: Unable to locate package tool
from lib import IS_CONTROL

import os
import signal
import sys

from lib.check import run_check, wait_until
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        options = {"indexes": {"extra/binary-amd64/Packages": site.archive.write_package("plugin", "1", 10).encode()}}
        site.publish_suite([("hello", "1", 10), ("tool", "1", 10)], **options)
        peer = site.start_peer("--prefetch=off")
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        peer.wait_for_generation(site.publish_suite([("hello", "2", 10), ("tool", "1", 10)], synchronizes_mirror=False, **options))
        for machine in machines:
            machine.update_until_candidate("hello", "2")
        if not IS_CONTROL:
            site.cluster.origin.stop_process()
        errors = []
        for machine in machines:
            if "--component" in sys.argv:
                machine.write_file("root/extra.list", f"deb {site.mirror.url} stable extra\n")
                print(machine.run_script("""python3 -c 'import apt; apt.Cache().update(sources_list="/root/extra.list")'""").output)
            else:
                machine.write_file("etc/apt/apt.conf.d/90slow", 'APT::Update::Pre-Invoke { "touch /started; sleep 20"; };\n')
                process = machine.start_script("exec apt-get update")
                wait_until((machine.root / "started").exists, "the update has started", 60)
                os.killpg(process.pid, signal.SIGINT)
                print(process.communicate()[0], process.returncode)
            result = machine.run_script("apt-get --yes install tool")
            if result.returncode:
                errors.append(f"{machine.release}: exit code: expected 0, actual {result.returncode}: {result.output.splitlines()[-1]}")
        return not errors, "; ".join(errors) or "tool is installed"


run_check(check_promise)
