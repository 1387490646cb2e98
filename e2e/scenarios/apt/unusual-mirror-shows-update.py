#!/usr/bin/env python3
"""P6: `apt-get update` never succeeds with lists that are older than its mirror's, or that belong to another archive.

Trigger: apt's mirror is outside the roster, and has a release that the swarm lacks. It begins its first answer after 12 s.
With --detached, it answers at once, but its release has no InRelease. With --same-date, its release has the Date of the swarm's.
With --other-archive, its release has an earlier Date and another Label.
Expected: the candidate is the mirror's version. The control uses stock apt.
"""
# variants: --detached --same-date --other-archive

from lib import IS_CONTROL

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.archive import SignedArchive
from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site

RESPONSE_DELAY_S = 0 if {"--detached", "--same-date", "--other-archive"} & set(sys.argv) else 12


def check_promise():
    with start_site() as site:
        archive = SignedArchive(site.cluster.directory / "source", site.archive.key)
        archive.release_time = site.archive.release_time + (0 if "--same-date" in sys.argv else -60 if "--other-archive" in sys.argv else 60)
        archive.write_suite([("hello", "2", 1000)], is_detached="--detached" in sys.argv, fields="Label: Other\n" * ("--other-archive" in sys.argv))
        source = Mirror(archive.directory, lambda handler: handler.path.endswith("InRelease") and time.sleep(RESPONSE_DELAY_S), "127.0.0.4")
        site.publish_suite([("hello", "1", 1000)])
        peer, machines = site.start_peer("--mirror-check-interval=1s"), [site.create_machine(release) for release in RELEASES]
        for machine in machines:
            machine.write_file("etc/apt/sources.list", f"deb {source.url} stable main\n")
            if not IS_CONTROL:
                machine.enable_peer(peer, source.url)
        list(ThreadPoolExecutor().map(lambda machine: machine.require_success("apt-get update --error-on=any"), machines))
        candidates = {machine.get_candidate("hello") for machine in machines}
        return candidates == {"2"}, f"candidates: expected 2, actual {candidates}"


run_check(check_promise)
