#!/usr/bin/env python3
"""C8, O6: the origin serves retired files, also after it has rebuilt its catalog.

Trigger: release 0.2.0 removes an architecture. The upgraded origin publishes, and then loses catalog.db.
Control: the current release removes it.
Expected: the origin and a new peer serve the architecture's retired package.
"""

from lib import IS_CONTROL

import os
import shutil

from lib.aging import Archive, publish_suite
from lib.publish import fetch_response, restart_node, run_check, start_server_cluster, wait_until_voting


def check_promise():
    with start_server_cluster(voter_count=1, binary_variable="PKGSWARM_BINARY" if IS_CONTROL else "PKGSWARM_0_2_BINARY") as cluster:
        archive = Archive(cluster.archive_directory, ("amd64", "i386"))
        archive.add_package("hello", 1)
        path = archive.add_package("libc6", 1, "i386")
        publish_suite(cluster, archive)
        archive.remove_package(path)
        archive.remove_suite("stable")
        archive.architectures.remove("i386")
        publish_suite(cluster, archive)
        previous_peer = cluster.start_peer("--architecture", "amd64", "--architecture", "i386")
        cluster.binary_path.unlink()
        shutil.copy(os.environ["PKGSWARM_BINARY"], cluster.binary_path)
        for node in cluster.nodes:
            restart_node(node)
        wait_until_voting(cluster.trackers[0])
        archive.add_package("hello", 2)
        publish_suite(cluster, archive)
        cluster.origin.kill_process()
        (cluster.origin.state_directory / "catalog.db").unlink()
        restart_node(cluster.origin)
        generation = cluster.publish_once()["generation"]
        peer = cluster.start_peer("--architecture", "amd64", "--architecture", "i386")
        for node in (previous_peer, peer):
            node.wait_for_generation(generation)
        statuses = [fetch_response(node, path)[0] for node in (cluster.origin, peer)]
        return statuses == [200, 200], f"the origin and a new peer answer {statuses} for {path}"


run_check(check_promise)
