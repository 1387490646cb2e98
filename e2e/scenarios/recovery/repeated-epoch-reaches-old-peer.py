#!/usr/bin/env python3
"""A repeated epoch repeats no generation, even while a peer of the previous release is connected.

Trigger: the origin and the trackers are restored from backups that precede a "rotate-key --stolen" of the same day. They
publish, so the voters no longer count as restored, and the operator then repeats the rotation.
Expected: the next generation is above the lost one. The control omits the restore.
"""
from lib import IS_CONTROL
import os
from lib.check import run_check
from lib.cluster import create_cluster


def check_promise():
    with create_cluster() as cluster:
        def publish_new_epoch(name):
            peer = cluster.start_peer(binary_path=os.environ["PKGSWARM_RELEASED_BINARY"])
            peer.wait_for_status("generation", cluster.publish_suite([(name, "1", 5000)]))
            cluster.origin.stop_process()
            cluster.rotate_key("--stolen").check_returncode()
            cluster.origin.start_process()
            generation = cluster.publish_suite([(name, "2", 5000)])
            peer.stop_process()
            return generation

        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("base", "1", 5000)])
        servers = [*cluster.trackers, cluster.origin]
        for server in servers:
            server.stop_process()
        backups = {server: server.create_backup(f"{server.name}-backup") for server in servers}
        cluster.start_servers()
        first_generation = publish_new_epoch("first")
        if not IS_CONTROL:
            for server in servers:
                server.kill_process()
            for server, backup_directory in backups.items():
                server.restore_backup(backup_directory)
            cluster.start_servers()
        second_generation = publish_new_epoch("second")
        return second_generation > first_generation, f"generation {second_generation} was acknowledged after {first_generation}"


run_check(check_promise)
