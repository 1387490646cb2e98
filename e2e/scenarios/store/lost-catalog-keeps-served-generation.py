#!/usr/bin/env python3
"""S2, S12: `clean` keeps the files of the generation whose release file was served last.

Trigger: the peer loses peer.json, its backup and catalog.db after a later generation has retired such a file.
apt-overrides.json remains.
Expected: `clean` keeps the file. The control keeps the backup.
"""
from lib import IS_CONTROL

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster

LOST_NAMES = ["peer.json", "catalog.db"] + ([] if IS_CONTROL else ["peer.json.backup"])


def check_promise():
    with start_cluster() as cluster:
        write_suite(cluster.archive_directory, [("a", "1", 100_000)])
        peer = cluster.spawn_peer()
        peer.wait_for_generation(cluster.publish_archive())
        peer.fetch_file("dists/stable/Release")
        content = peer.fetch_file("pool/a_1_all.deb")
        (cluster.archive_directory / "pool/a_1_all.deb").unlink()
        write_suite(cluster.archive_directory, [("a", "2", 100_000)])
        generation = cluster.publish_archive()
        peer.wait_for_generation(generation)
        peer.stop_process()
        for name in LOST_NAMES:
            (peer.state_directory / name).unlink()
        peer.spawn_process()
        peer.wait_for_generation(generation)
        peer.run_command("clean")
        is_stored = peer.format_blob_path(content).exists()
        return is_stored, f"the served package: stored={is_stored}"


run_check(check_promise)
