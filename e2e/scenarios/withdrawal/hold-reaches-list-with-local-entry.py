#!/usr/bin/env python3
"""On hold, `apt update` shows the held generation if the peer delivers it (holds-and-withdrawals.md).

Trigger: apt's source is a mirror list whose first entry is a local `file:` mirror, and whose second is the archive's URL.
apt's lists have version 1. The healthy peer is put on hold at version 2, which both mirrors have.
The file method refuses the release file with "IMS-Hit", which apt takes for a success, so it never tries the next entry.
Expected, on apt 2.6 and apt 3: the candidate is 2. In the control, the first entry is the http mirror.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, machines = site.start_peer("--prefetch=off"), {release: site.create_machine(release) for release in RELEASES}
        for machine in machines.values():
            (machine.root / "srv/mirror").mkdir()
            site.mount_file_system(machine.root / "srv/mirror", "--bind", site.mirror.directory)
            machine.write_file("etc/apt/mirrors", f"file:/srv/mirror\tpriority:{3 if IS_CONTROL else 1}\n{site.mirror.url}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors stable main\n")
            machine.enable_peer(peer).require_success("apt-get update --error-on=any")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)]))
        peer.run_command("hold")
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        candidates = {release: machine.get_candidate("hello") for release, machine in machines.items()}
        return set(candidates.values()) == {"2"}, f"candidate on hold: expected 2, actual {candidates}"


run_check(check_promise)
