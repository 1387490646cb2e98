#!/usr/bin/env python3
"""The mirror's release to which the lists return "is no older than any that this source has given".

Trigger: the mirror has given release 3 while the swarm had release 2. A hold replaces the lists with release 2, and ends.
The origin then stops, and the mirror replays release 1.
Expected, on apt 2.6 and apt 3: the candidate is not that of release 1. The control has no hold.
"""
from lib import IS_CONTROL

import shutil

from lib.archive import SignedArchive
from lib.check import run_check
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "0", 20_000)])
        peer = site.start_peer()
        machines = {release: site.create_machine(release).enable_peer(peer) for release in RELEASES}
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "1", 20_000)])
        earliest_directory = shutil.copytree(site.mirror.directory, site.cluster.directory / "earliest")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 20_000)]))
        upstream = SignedArchive(site.mirror.directory, site.archive.key)
        upstream.release_time = site.archive.release_time
        upstream.write_suite([("hello", "3", 20_000)])
        for machine in machines.values():
            machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL:
            peer.run_command("hold")
            for machine in machines.values():
                machine.require_success("apt-get update --error-on=any")
            peer.run_command("unhold")
        site.cluster.origin.kill_process()
        site.mirror.directory = earliest_directory
        for machine in machines.values():
            print(machine.run_script("apt-get update").output)
        candidates = {release: machine.get_candidate("hello") for release, machine in machines.items()}
        return "1" not in candidates.values(), f"candidate of hello: expected 2 or 3, actual {candidates}"


run_check(check_promise)
