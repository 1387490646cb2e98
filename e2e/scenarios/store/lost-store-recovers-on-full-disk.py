#!/usr/bin/env python3
"""A lost store is relinked from the export, and a replica without space retries by itself.

Trigger: the store of a stopped replica is deleted, and its ext4 file system has no free block at the next start.
With --databases, store.db and catalog.db are deleted instead.
Expected: the replica starts, keeps its export, applies a withdrawal to it, and recovers once there is space.
The control deletes nothing.
"""
# variants: --databases

from lib import IS_CONTROL

import sys

from lib.archive import generate_content
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.disk import Disk, read_if_present
from lib.process import run_command

PATH, WITHDRAWN_PATH = "pool/a_1_all.deb", "pool/b_1_all.deb"
LOST_NAMES = [] if IS_CONTROL else ["store/store.db", "catalog.db"] if "--databases" in sys.argv else ["store"]


def check_promise():
    with start_cluster() as cluster, Disk(cluster.directory / "replica", 64 << 20) as disk:
        content = cluster.write_file(PATH, generate_content(1, 1_000_000))
        cluster.write_file(WITHDRAWN_PATH, generate_content(2, 1000))
        generation = cluster.publish_archive()
        replica = cluster.spawn_exporter(name="replica")
        replica.wait_for_export(generation)
        replica.stop_process()
        for name in LOST_NAMES:
            run_command("rm", "-r", replica.state_directory / name)
        disk.fill_space()
        replica.spawn_process()
        wait_until(lambda: replica.process.poll() is not None or not replica.get_status()["starting"], "replica started", 60)
        if replica.process.poll() is not None:
            return False, f"the replica exited {replica.process.returncode}: {replica.log_path.read_text().splitlines()[-1]}"
        cluster.origin.run_command("withdraw", WITHDRAWN_PATH)
        if not try_wait_until(lambda: not (replica.export_directory / WITHDRAWN_PATH).exists(), 60):
            return False, "the export keeps the withdrawn file"
        if read_if_present(replica.export_directory / PATH) != content:
            return False, "the export has lost its live file"
        disk.free_space()
        replica.wait_for_export(generation)
        byte_count = replica.count_downloaded_bytes()
        return byte_count < len(content) and replica.fetch_file(PATH) == content, f"the replica recovered, and downloaded {byte_count} bytes"


run_check(check_promise)
