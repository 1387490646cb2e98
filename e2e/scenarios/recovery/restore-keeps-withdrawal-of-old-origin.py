#!/usr/bin/env python3
"""A restored origin reverts no withdrawal.

Trigger: the previous release made the withdrawal. After the upgrade of every node, the origin is restored
from an earlier backup and changes its roster while the trackers are down.
Expected: once the trackers are back, the file is still withdrawn. In the control, this release makes the withdrawal.
"""
from lib import IS_CONTROL
import os
import time
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

PATH = "pool/hello_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        current_binary_path = cluster.binary_path
        if not IS_CONTROL:
            cluster.binary_path = os.environ["PKGSWARM_0_1_BINARY"]
        cluster.start_servers()
        cluster.publish_suite([("hello", "1", 5000)])
        origin, servers = cluster.origin, [*cluster.trackers, cluster.origin]
        backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES)
        origin.run_command("withdraw", PATH)
        cluster.binary_path = current_binary_path
        for server in servers:
            server.stop_process()
            server.binary_path = current_binary_path
            server.start_process()
        peer = cluster.start_peer()
        assert peer.fetch_response(PATH)[0] == 404

        for server in servers:
            server.stop_process()
        origin.restore_backup(backup_directory)
        change = origin.start_process().try_command("roster", "set-mirror-rate", cluster.mirror.url, "500Mbit/s")
        for tracker in cluster.trackers:
            tracker.start_process()
        time.sleep(25)
        status, _ = peer.fetch_response(PATH)
        return status != 200, (f"set-mirror-rate exit {change.returncode}; withdrawn_count {origin.get_status()['withdrawn_count']}; "
                               f"the peer answers {status} for the withdrawn file")


run_check(check_promise)
