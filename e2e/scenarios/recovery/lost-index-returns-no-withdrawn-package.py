#!/usr/bin/env python3
"""A backup of any age is safe, and a file that was withdrawn and has expired stays unavailable.

Trigger: the servers of a swarm with two architectures are backed up whole. A package is withdrawn and removed from the archive.
31 publishes later, `withdraw --expire` exits 0. The origin and the trackers are restored. An amd64 peer supplies the newest
head and roster, but has only its own sections of the index. The origin publishes the current archive.
Expected: no node serves the package. In the control the peer has both architectures, and so the whole index.
"""
from lib import IS_CONTROL

import time

from lib.archive import MultiArchitectureArchive
from lib.check import run_check, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        origin = cluster.origin
        origin.arguments = ("--archive-directory", cluster.archive_directory)
        archive = MultiArchitectureArchive(cluster.archive_directory)

        def publish_version(version):
            for architecture in archive.architectures:
                archive.add_package("hello", version, architecture)
            return cluster.publish_changes(archive)

        path = archive.add_package("harmful", 1)
        content_hash = archive.hashes[path]
        publish_version(0)
        backups = cluster.back_up_servers()
        peer = cluster.start_peer("--architecture", "amd64", *(("--architecture", "arm64") if IS_CONTROL else ()))
        origin.run_command("withdraw", path)
        archive.remove_package(path)
        for version in range(1, 32):
            publish_version(version)
        origin.run_command("withdraw", "--expire", content_hash)
        peer.wait_for_generation(publish_version(32))
        assert origin.fetch_response(path)[0] == 404, "the origin serves the package before the restore"
        cluster.restore_servers(backups)
        peer.wait_for_status("tracker_connected", True)
        report = wait_until(cluster.publish_once, "publish after the restore", 60)
        generation = publish_version(33)
        new_peer = cluster.start_peer()
        for node in (peer, new_peer):
            node.wait_for_generation(generation)
        time.sleep(3)
        nodes = {"origin": origin, "previous peer": peer, "new peer": new_peer}
        serving_nodes = [name for name, node in nodes.items() if node.request_path(path, 20)[1] == content_hash]
        return not serving_nodes, (f"nodes that serve the withdrawn package: expected [], actual {serving_nodes}; "
                                   f"withdrawals: {origin.get_roster().get('withdrawn')}; warnings: {report.get('warnings')}")


run_check(check_promise)
