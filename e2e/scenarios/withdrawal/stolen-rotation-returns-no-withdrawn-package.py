#!/usr/bin/env python3
"""recovery.md 4: "If a withdrawal has expired since the backup, the backup's retired files end too", also with its step 3.

Trigger: default settings. The servers are backed up whole. A package is withdrawn and removed, 31 publishes follow, and the withdrawal expires.
The origin and the trackers are restored, and `rotate-key --stolen` is run, as step 3 says. A peer with the whole index supplies the
newest head and roster. The origin publishes the current archive.
Expected: no node serves the package. The control omits the rotation.
"""
from lib import IS_CONTROL

import time

from lib.archive import MultiArchitectureArchive
from lib.check import run_check, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        origin, archive = cluster.origin, MultiArchitectureArchive(cluster.archive_directory, ["amd64"])

        def publish_version(version):
            archive.add_package("hello", version)
            return cluster.publish_changes(archive)

        path = archive.add_package("harmful", 1)
        content_hash = archive.hashes[path]
        publish_version(0)
        backups = cluster.back_up_servers()
        peer = cluster.start_peer("--architecture", "amd64")
        origin.run_command("withdraw", path)
        archive.remove_package(path)
        for version in range(1, 32):
            publish_version(version)
        wait_until(lambda: origin.try_command("withdraw", "--expire", content_hash).returncode == 0, "the withdrawal has expired")
        newest_generation = publish_version(32)
        peer.wait_for_generation(newest_generation)
        for server, backup_directory in backups.items():
            server.kill_process()
            server.restore_backup(backup_directory)
        for tracker in cluster.trackers:
            tracker.start_process()
        wait_until(lambda: any(tracker.get_status()["peer_count"] for tracker in cluster.trackers), "the peer has connected")
        time.sleep(7)
        if not IS_CONTROL:
            cluster.rotate_key("--stolen").check_returncode()
        origin.start_process()
        report = wait_until(cluster.publish_once, "publish after the restore", 60)
        generation = publish_version(33)
        new_peer = cluster.start_peer()
        for node in (peer, new_peer):
            node.wait_for_generation(generation)
        time.sleep(3)
        nodes = {"origin": origin, "previous peer": peer, "new peer": new_peer}
        serving_nodes = [name for name, node in nodes.items() if node.request_path(path, 20)[1] == content_hash]
        return not serving_nodes, (f"nodes that serve the withdrawn package: expected [], actual {serving_nodes}; warnings: {report.get('warnings')}; "
                                   f"log: {origin.find_log_lines('have lost')}")


run_check(check_promise)
