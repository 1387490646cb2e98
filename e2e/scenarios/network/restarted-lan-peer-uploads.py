#!/usr/bin/env python3
"""A peer that reaches only neighbors follows a generation within 10 s.

Trigger: three peers form a chain. Only the first reaches the servers, and the last reaches only the middle one.
The middle one has restarted since it lost the servers. Then a generation is published.
Expected: the last peer follows it. The script allows 45 s. With --control the middle one has not restarted.
With --package the last peer instead requests a package that only the middle one stores, during an outage of all servers.
"""
# variants: --package

from lib import IS_CONTROL

import sys
import time

from lib.archive import RELEASE_PATH, MultiArchitectureArchive
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.node import FirewalledPeer, list_ports


def restart_peer(peer):
    peer.stop_process()
    peer.start_process(timeout_s=15)


def check_promise():
    with start_cluster() as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory)
        shared_path, path = (archive.add_package(name, 1, size=500_000) for name in ("shared", "example"))
        generation = cluster.publish_changes(archive)
        peers = []
        for name in "first", "middle", "last":
            peers.append(FirewalledPeer(cluster, name))
            peers[-1].wait_for_generation(generation)
            peers[-1].fetch_file(RELEASE_PATH)
            peers[-1].fetch_file(shared_path)
            time.sleep(2)
        first, middle, last = peers
        middle.fetch_file(path)
        servers = cluster.origin, *cluster.trackers
        if "--package" in sys.argv:
            for server in servers:
                server.kill_process()
        else:
            middle.block_ports(list_ports(*servers))
            last.block_ports(list_ports(*servers, first))
            first.block_ports(list_ports(last))
            restart_peer(last)
        if not IS_CONTROL:
            restart_peer(middle)
        time.sleep(8)

        start_time = time.monotonic()
        if "--package" in sys.argv:
            status_code, _ = last.request_path(path)
            return status_code == 200, (
                f"status {status_code} after {time.monotonic() - start_time:.0f} s for a package that a neighbor stores")
        archive.add_package("hello", 1)
        generation = cluster.publish_changes(archive)
        wait_until(lambda: middle.get_status()["generation"] == generation, "the middle peer follows", 45)
        while (status := last.get_status())["generation"] != generation and time.monotonic() < start_time + 45:
            time.sleep(0.2)
        return status["generation"] == generation, (
            f"after {time.monotonic() - start_time:.0f} s the last peer shows generation {status['generation']} "
            f"of {generation}, with {status['neighbor_count']} neighbors")


run_check(check_promise)
