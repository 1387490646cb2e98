#!/usr/bin/env python3
"""A hold lasts until `unhold`. docs/reference/apt.md says that the sources can be edited at any time.

Trigger: after `apt enable`, the publisher adds a mirror to the roster, and the owner of a held machine changes the source to it.
With --remote-list the machine does not change: its source is a mirror+http list, to which the publisher adds that mirror.
Expected: apt offers nothing of a later generation. A failed update counts as holding.
--control adds the mirror only to the roster.
"""

# variants: --remote-list
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

USES_LIST = "--remote-list" in sys.argv


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, list_lines = site.start_peer(), [f"{site.mirror.url}\tpriority:2\n"]
        list_server = Mirror(host="127.0.0.5", intercept=lambda handler: handler.send_content(200, "".join(list_lines).encode()))
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            if USES_LIST:
                machine.write_file("etc/apt/sources.list", f"deb mirror+{list_server.url}/list stable main\n")
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        peer.run_command("hold")
        new_mirror = Mirror(site.mirror.directory, host="127.0.0.4")
        site.cluster.origin.run_command("roster", "add-mirror", new_mirror.url)
        site.publish_suite([("hello", "2", 1000)])
        if USES_LIST and not IS_CONTROL:
            list_lines.append(f"{new_mirror.url}\tpriority:1\n")
        versions = {}
        for machine in machines:
            if not USES_LIST and not IS_CONTROL:
                machine.write_file("etc/apt/sources.list", f"deb {new_mirror.url} stable main\n")
            machine.run_script("sleep 2; apt-get update --error-on=any && apt-get --yes upgrade")
            versions[machine.release] = machine.get_installed_version("hello")
        return set(versions.values()) == {"1"}, f"on hold at hello 1: {peer.get_status()['on_hold']}; installed versions: {versions}"


run_check(check_promise)
