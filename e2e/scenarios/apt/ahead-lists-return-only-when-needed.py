#!/usr/bin/env python3
"""Lists that are ahead return to the mirror's only if the swarm cannot deliver, and never to an earlier release than the source has given.

Trigger: apt's lists are ahead of its mirror, and the only content server stops. The upgrade fails, and apt updates again.
Expected, on apt 2.6 and apt 3: the error says to update, the update warns, and the candidate is the mirror's.
The candidate stays if the peer stores the upgrade (--stored), is on hold (--held), or if the mirror replays an earlier release
(--replay), has one with a false signature (--forged) or is down (--offline). The control's origin keeps running.
"""
# variants: --stored --held --replay --forged --offline
# slow
from lib import IS_CONTROL

import shutil
import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

VARIANT = "--control" if IS_CONTROL else "".join(sys.argv[1:])


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 20_000)])
        earliest_directory = shutil.copytree(site.mirror.directory, site.cluster.directory / "earliest")
        peer = site.start_peer()
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/apt.conf.d/20retries", 'Acquire::Retries "0";\n')
            machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        site.publish_suite([("hello", "2", 20_000)])
        peer.wait_for_generation(site.publish_suite([("hello", "3", 20_000)], synchronizes_mirror=False))
        for machine in machines:
            machine.require_success("apt-get update --error-on=any")
        release_path = site.mirror.directory / "dists/stable/InRelease"
        match VARIANT:
            case "--stored":
                peer.run_command("get", "pool/main/hello_3_amd64.deb")
            case "--held":
                peer.run_command("hold")
            case "--replay":
                site.mirror.directory = earliest_directory
            case "--forged":
                release_path.write_bytes(release_path.read_bytes().replace(b"amd64 i386", b"amd64"))
            case "--offline":
                site.mirror.intercept = lambda handler: handler.send_content(503, b"down")
        if not IS_CONTROL:
            site.cluster.origin.kill_process()
        results = set()
        for machine in machines:
            has_remedy = not VARIANT and "run 'apt update'" in machine.run_script("apt-get --yes upgrade").output
            has_warning = "returns to the mirror's" in machine.run_script("apt-get update").output
            results.add((has_remedy, has_warning, machine.get_candidate("hello")))
        expected = (False, False, "3") if VARIANT else (True, True, "2")
        return results == {expected}, f"remedy, warning and candidate: expected {expected}, actual {results}"


run_check(check_promise)
