#!/usr/bin/env python3
"""A peer answers a retired package that it has stored, also while no server is reachable.

Trigger: the archive has two architectures, and a package whose file name does not end with its architecture. The peer
stores it, the next generation retires it, and the servers stop.
Expected: status 200. The control's package has a conventional name.
"""
from lib import IS_CONTROL

import time

from lib.archive import MultiArchitectureArchive
from lib.check import run_check
from lib.cluster import start_cluster
from lib.node import FirewalledPeer

PATH = "pool/main/tool/tool_1.0_amd64.deb" if IS_CONTROL else "pool/main/tool/tool_1.0-linux-amd64.deb"


def check_retired_package():
    with start_cluster() as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory)
        archive.add_package("other", 1)
        archive.add_package("other", 1, "arm64")
        archive.put_package(PATH, ("amd64", 1, 5000))
        expected = (200, archive.hashes[PATH])
        peer = FirewalledPeer(cluster, "peer")
        peer.wait_for_generation(cluster.publish_changes(archive))
        assert peer.request_path(PATH) == expected
        archive.remove_package(PATH)
        peer.wait_for_generation(cluster.publish_changes(archive))
        for server in (cluster.origin, *cluster.trackers):
            server.kill_process()
        start_time = time.monotonic()
        actual = peer.request_path(PATH, 60)
        return actual == expected, f"the stored retired package gets status {actual[0]} after {time.monotonic() - start_time:.0f} s"


run_check(check_retired_package)
