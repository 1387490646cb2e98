#!/usr/bin/env python3
"""The origin serves retired files, also after it has rebuilt its catalog.

Trigger: release 0.2.0 removes an architecture. The upgraded origin publishes, and then loses catalog.db.
Control: the current release removes it.
Expected: the origin and a new peer serve the architecture's retired package.
"""

from lib import IS_CONTROL

import os

from lib.archive import MultiArchitectureArchive
from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster(tracker_count=1, binary_path=os.environ["PKGSWARM_BINARY" if IS_CONTROL else "PKGSWARM_0_2_BINARY"]) as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory, ("amd64", "i386"))
        archive.add_package("hello", 1)
        path = archive.add_package("libc6", 1, "i386")
        cluster.publish_changes(archive)
        archive.remove_package(path)
        archive.remove_suite("stable")
        archive.architectures.remove("i386")
        cluster.publish_changes(archive)
        previous_peer = cluster.spawn_peer("--architecture", "amd64", "--architecture", "i386")
        cluster.upgrade_nodes()
        archive.add_package("hello", 2)
        cluster.publish_changes(archive)
        cluster.origin.kill_process()
        (cluster.origin.state_directory / "catalog.db").unlink()
        cluster.origin.restart_process()
        generation = cluster.publish_once()["generation"]
        peer = cluster.spawn_peer("--architecture", "amd64", "--architecture", "i386")
        for node in (previous_peer, peer):
            node.wait_for_generation(generation)
        statuses = [node.fetch_response(path, timeout_s=60)[0] for node in (cluster.origin, peer)]
        return statuses == [200, 200], f"the origin and a new peer answer {statuses} for {path}"


run_check(check_promise)
