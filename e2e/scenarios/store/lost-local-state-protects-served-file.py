#!/usr/bin/env python3
"""`clean` keeps the files of the generation whose release file was served last.

Trigger: the peer loses peer.json and its backup after a later generation has retired such a file.
Expected: `clean` keeps the file. With --keep-backup only peer.json is lost.
With --lose-overrides, apt-overrides.json is lost too; with --lose-catalog, catalog.db; with --lose-all, both and
the signed state. The control loses no file.
"""
# variants: --keep-backup --lose-overrides --lose-catalog --lose-all

from lib import IS_CONTROL

import sys

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster

LOST_NAMES = [] if IS_CONTROL else ["peer.json"] if "--keep-backup" in sys.argv else ["peer.json", "peer.json.backup"]
if "--lose-overrides" in sys.argv and not IS_CONTROL:
    LOST_NAMES.append("apt-overrides.json")
if "--lose-catalog" in sys.argv and not IS_CONTROL:
    LOST_NAMES.append("catalog.db")
if "--lose-all" in sys.argv and not IS_CONTROL:
    LOST_NAMES += ["apt-overrides.json", "catalog.db", "state", "state-copy"]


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
