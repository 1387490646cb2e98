#!/usr/bin/env python3
"""A withdrawal from before the upgrade is countersigned, and survives a joint restore and a rotation.

Trigger: servers of f16bded confirm a withdrawal. The origin is upgraded first and withdraws a second file, then the trackers.
During their outage it withdraws a third. All servers are restored from earlier backups and the key is rotated with --stolen,
while the only peer with these withdrawals is stopped.
Expected: when that peer returns, the origin and a peer of f16bded refuse the first two files, and still serve another.
The control starts with upgraded servers.
"""
from lib import IS_CONTROL
import os
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster

NAMES = ("first", "second", "third", "kept")
PACKAGES, PATHS = [(name, "1", 5000) for name in NAMES], [f"pool/{name}_1_all.deb" for name in NAMES]


def check_promise():
    with create_cluster() as cluster:
        released_path = os.environ["PKGSWARM_0_2_1_BINARY"]
        if not IS_CONTROL:
            cluster.binary_path = released_path
        cluster.start_servers(has_mirror=False)
        origin = cluster.origin
        cluster.publish_suite(PACKAGES)
        backups = cluster.back_up_servers()
        origin.run_command("withdraw", PATHS[0])
        origin.stop_process()
        origin.binary_path = cluster.tested_binary_path
        origin.start_process().run_command("withdraw", PATHS[1])
        sequence = origin.get_roster()["sequence"]
        cluster.upgrade_nodes()
        wait_until(lambda: IS_CONTROL or origin.get_roster()["sequence"] > sequence, "the roster is countersigned", 30)
        for tracker in cluster.trackers:
            tracker.stop_process()
        origin.run_command("withdraw", PATHS[2])
        peer = cluster.start_peer()
        wait_until(lambda: peer.fetch_response(PATHS[2])[0] == 404, "the peer refuses the third file", 60)
        peer.stop_process()

        for server, backup_directory in backups.items():
            server.kill_process()
            server.restore_backup(backup_directory)
        for tracker in cluster.trackers:
            tracker.start_process()
        cluster.rotate_key("--stolen").check_returncode()
        origin.start_process()
        released_peer = cluster.start_peer(binary_path=released_path)
        released_peer.wait_for_status("generation", cluster.publish_suite(PACKAGES))
        peer.start_process()

        def fetch_statuses():
            return [[node.fetch_response(path)[0] for path in (*PATHS[:2], PATHS[3])] for node in (origin, released_peer)]

        holds = try_wait_until(lambda: fetch_statuses() == [[404, 404, 200]] * 2, 30)
        return holds, f"the origin and the peer of f16bded answer {fetch_statuses()}"


run_check(check_promise)
