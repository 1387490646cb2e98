#!/usr/bin/env python3
"""A withdrawal that was made without a tracker majority survives a restore of the origin and a key rotation.

Trigger: during an outage of the trackers, the origin withdraws a file, and only a peer learns that. The peer stops. The origin is
restored from an earlier backup, and the key is rotated. The swarm has no mirror.
Expected: when the peer returns, it and the origin refuse the file. The control has no rotation.
"""
# expected-failure: the origin and the peer answer \[200, 200\]
from lib import IS_CONTROL

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster

PACKAGES, PATH = [("base", "1", 5000), ("bad", "1", 5000)], "pool/bad_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        origin = cluster.origin
        cluster.publish_suite(PACKAGES)
        origin.stop_process()
        backup_directory = origin.create_backup("backup")
        origin.start_process()
        peer = cluster.start_peer()
        peer.run_command("get", PATH)
        for tracker in cluster.trackers:
            tracker.stop_process()
        origin.run_command("withdraw", PATH)
        wait_until(lambda: peer.fetch_response(PATH)[0] == 404, "the peer refuses the file", 60)
        peer.stop_process()

        origin.kill_process()
        origin.restore_backup(backup_directory)
        for tracker in cluster.trackers:
            tracker.start_process()
        if not IS_CONTROL:
            cluster.rotate_key().check_returncode()
        origin.start_process()
        generation = cluster.publish_suite(PACKAGES + [("next", "1", 5000)])
        peer.start_process().wait_for_generation(generation)
        try_wait_until(lambda: origin.get_status()["withdrawn_count"], 15)
        statuses = [node.fetch_response(PATH)[0] for node in (origin, peer)]
        return 200 not in statuses, f"the origin and the peer answer {statuses} for the withdrawn file"


run_check(check_promise)
