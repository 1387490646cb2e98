#!/usr/bin/env python3
"""The first start after a rotation merges the roster changes that it missed, and machines upgrade one at a time.

Trigger: the root key's machine, which has no network, still has the previous release. It runs "rotate-key --offline" with a copy of "state"
that precedes the replacement of two voters. The origin and the trackers have the current release.
Expected: the origin keeps the swarm's voters, mirrors and undo, at the latest after the repetition that it asks for.
With --one-voter, only one voter is replaced. The control rotates with the current release.
"""
# variants: --one-voter
from lib import IS_CONTROL
import os
import sys
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

PACKAGES, PATH = [("base", "1", 5000), ("restored", "1", 5000)], "pool/restored_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        origin, state_path = cluster.origin, cluster.origin.state_directory / "state"
        cluster.publish_suite(PACKAGES)
        origin.run_command("withdraw", PATH)
        backup = state_path.read_bytes()
        origin.run_command("withdraw", "--undo", PATH)
        origin.run_command("roster", "set-rollout", "0")
        for index in range(1 if "--one-voter" in sys.argv else 2):
            cluster.replace_tracker(index)
        origin.stop_process()
        state_path.write_bytes(backup)
        for _ in range(2):
            origin.binary_path = cluster.binary_path if IS_CONTROL else os.environ["PKGSWARM_RELEASED_BINARY"]
            cluster.rotate_key("--offline").check_returncode()
            origin.binary_path = cluster.binary_path
            origin.spawn_process()
            try_wait_until(lambda: origin.process.poll() is not None or origin.get_status(), 30)
            if origin.process.poll() is None:
                break
        else:
            return False, "the origin refuses the repeated rotation too"
        cluster.publish_suite()
        roster, running = origin.get_roster(), {tracker.address for tracker in cluster.trackers}
        actual = (roster["rollout-percent"], sum(tracker["address"] not in running for tracker in roster["tracker"]),
                  origin.get_status()["withdrawn_count"])
        return actual == (0, 0, 0), f"(rollout, replaced voters, withdrawals): expected (0, 0, 0), actual {actual}"


run_check(check_promise)
