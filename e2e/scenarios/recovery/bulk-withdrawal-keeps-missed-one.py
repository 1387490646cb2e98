#!/usr/bin/env python3
"""R2, R7: a restored origin reverts no withdrawal.

Trigger: during an outage of the trackers, the origin withdraws a file, and a peer learns that. The origin is restored from an
earlier backup, and withdraws 513 other hashes. Then the trackers return.
Expected: the peer still refuses the first file. The control withdraws 500 other hashes.
"""
from lib import IS_CONTROL
import hashlib
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster

PATH, HASH_COUNT = "pool/bad_1_all.deb", 500 if IS_CONTROL else 513


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        origin = cluster.origin
        cluster.publish_suite([("base", "1", 5000), ("bad", "1", 5000)])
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
        origin.start_process()
        origin.run_command("withdraw", *(hashlib.sha256(str(index).encode()).hexdigest() for index in range(HASH_COUNT)))
        for tracker in cluster.trackers:
            tracker.start_process()
        peer.start_process()
        try_wait_until(lambda: origin.get_status()["withdrawn_count"] > HASH_COUNT, 20)
        status = peer.fetch_response(PATH)[0]
        return status != 200, (f"the origin has {origin.get_status()['withdrawn_count']} of {HASH_COUNT + 1} withdrawals, "
                               f"and the peer answers {status} for the first file")


run_check(check_promise)
