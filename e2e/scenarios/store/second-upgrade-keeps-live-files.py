#!/usr/bin/env python3
"""S2, B7, O6: complete live files are evicted only on the owner's order, and nodes keep their state across releases.

Trigger: a full peer, whose required indexes exceed an unchanged --max-store-size, is rolled back and upgraded again.
Expected: its complete packages stay. The control restarts this release twice.
"""
from lib import IS_CONTROL
import os
import time
from lib.operations import run_scenario


def check_promise(swarm):
    swarm.start_servers()
    packages = [(f"large{index}", "1", 200_000) for index in range(12)]
    swarm.publish_archive(packages)
    peer = swarm.start_peer("--max-store-size", "2MB")
    for path in ["dists/stable/Release", "dists/stable/main/binary-amd64/Packages", *(f"pool/{name}_1_all.deb" for name, *_ in packages)]:
        peer.fetch_file(path)
    packages += [(f"small{index}", "1", 10) for index in range(3000)]
    complete_counts = []
    for binary_path in (swarm.binary_path, swarm.binary_path if IS_CONTROL else os.environ["PKGSWARM_0_1_BINARY"], swarm.binary_path):
        if not complete_counts:
            peer.wait_for_status("generation", swarm.publish_archive(packages))
        peer.stop_process()
        peer.binary_path = binary_path
        peer.start_process()
        if complete_counts:
            peer.fetch_file("dists/stable/Release")
        time.sleep(3)
        complete_counts.append(sum(entry["complete"] for path, entry in peer.list_files().items() if path.startswith("pool/")))
    return complete_counts[-1] == complete_counts[0], f"complete packages before, during and after the rollback: {complete_counts}"


run_scenario(check_promise)
