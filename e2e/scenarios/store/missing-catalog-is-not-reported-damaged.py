#!/usr/bin/env python3
"""A command that fails because of a full disk names that cause.

Trigger: a peer starts without catalog.db on an ext4 file system that has no free block.
Expected: list succeeds, or reports the lack of space. In the control the disk has space.
"""
from lib import IS_CONTROL

import subprocess

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import Disk
from lib.process import format_output


def check_promise():
    with start_cluster() as cluster, Disk(cluster.directory / "desktop", 64 << 20) as disk:
        cluster.write_file("pool/a_1_all.deb", generate_content(1, 1000))
        peer = cluster.spawn_peer(name="desktop")
        peer.wait_for_generation(cluster.publish_archive())
        peer.stop_process()
        (peer.state_directory / "catalog.db").unlink()
        if not IS_CONTROL:
            disk.fill_space()
        peer.start_process(timeout_s=15)
        result = subprocess.run([peer.binary_path, "list", "--state-directory", peer.state_directory], capture_output=True, text=True)
        return result.returncode == 0 or "no space left" in result.stderr, f"list {format_output(result)}"


run_check(check_promise)
