#!/usr/bin/env python3
"""On a full disk, `list` still shows the complete files.

Trigger: the peer's file system has no free block. The control leaves space.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import Disk


def check_promise():
    with start_cluster() as cluster, Disk(cluster.directory / "peer", 64 << 20) as disk:
        cluster.write_file("pool/a_1_all.deb", b"a")
        peer = cluster.spawn_peer("--min-free-space", "1", name="peer")
        peer.wait_for_generation(cluster.publish_archive())
        peer.run_command("get", "pool/a_1_all.deb")
        if not IS_CONTROL:
            disk.fill_space()
        try:
            return peer.list_files()["pool/a_1_all.deb"]["complete"], "list succeeded"
        except RuntimeError as error:
            return False, str(error)[-120:].strip()


run_check(check_promise)
