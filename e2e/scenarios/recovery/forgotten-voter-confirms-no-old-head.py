#!/usr/bin/env python3
"""R6, C14, B9: a replaced only voter learns of its replacement within about 10 s of its return.

Trigger: the only voter, which swarm.toml does not list, is stopped while it is replaced and the origin restarts.
Control: the origin does not restart.
Expected: the voter reaches the acknowledged generation, and stops voting.
"""

from lib import IS_CONTROL

import time

from lib.cluster import allocate_address
from lib.operations import is_reached
from lib.publish import restart_node, run_check, start_server_cluster, wait_until_voting


def replace_voter(cluster, voter):
    address = allocate_address()
    cluster.change_roster("replace-tracker", "--key", cluster.get_next_key_path(), voter.address, address)
    replacement = cluster.start_tracker(address)
    wait_until_voting(replacement)
    return replacement


def check_promise():
    with start_server_cluster(voter_count=1) as cluster:
        first_voter = cluster.trackers[0]
        second_voter = replace_voter(cluster, first_voter)
        first_voter.kill_process()
        cluster.write_file("file", b"first")
        cluster.publish_once()
        second_voter.kill_process()
        replace_voter(cluster, second_voter)
        if not IS_CONTROL:
            restart_node(cluster.origin)
        cluster.write_file("file", b"second")
        generation = cluster.publish_once()["generation"]
        second_voter.start_process()
        time.sleep(2)
        is_told = is_reached(lambda: second_voter.get_status()["generation"] == generation, 15)
        status = second_voter.get_status()
        return is_told and not status["voting"], (
            f"generation {generation} acknowledged; the replaced voter has {status['generation']}, voting: {status['voting']}")


run_check(check_promise)
