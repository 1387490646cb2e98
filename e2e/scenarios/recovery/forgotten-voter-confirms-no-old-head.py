#!/usr/bin/env python3
"""A replaced only voter learns of its replacement within about 10 s of its return.

Trigger: the only voter, which swarm.toml does not list, is stopped while it is replaced and the origin restarts.
Control: the origin does not restart.
Expected: the voter reaches the acknowledged generation, and stops voting.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.network import allocate_address


def replace_voter(cluster, voter):
    address = allocate_address()
    cluster.change_roster("replace-tracker", "--key", cluster.get_next_key_path(), voter.address, address)
    replacement = cluster.spawn_tracker(address)
    replacement.wait_for_status("voting", True)
    return replacement


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        first_voter = cluster.trackers[0]
        second_voter = replace_voter(cluster, first_voter)
        first_voter.kill_process()
        cluster.write_file("file", b"first")
        cluster.publish_once()
        second_voter.kill_process()
        replace_voter(cluster, second_voter)
        if not IS_CONTROL:
            cluster.origin.restart_process()
        cluster.write_file("file", b"second")
        generation = cluster.publish_once()["generation"]
        second_voter.spawn_process()
        time.sleep(2)
        is_told = try_wait_until(lambda: second_voter.get_status()["generation"] == generation, 15)
        status = second_voter.get_status()
        return is_told and not status["voting"], (
            f"generation {generation} acknowledged; the replaced voter has {status['generation']}, voting: {status['voting']}")


run_check(check_promise)
