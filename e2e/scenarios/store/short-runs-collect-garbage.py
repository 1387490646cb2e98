#!/usr/bin/env python3
"""Retired packages are collected, also on a peer that never runs for long.

Trigger: with a retention of 2 generations, the peer restarts after every 5 of 30. The control does not restart it.
"""

from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file("pool/a_1_all.deb", b"a")
        peer = cluster.spawn_peer("--retained-generations", "2")
        peer.wait_for_generation(cluster.publish_archive())
        peer.run_command("get", "pool/a_1_all.deb")
        (cluster.archive_directory / "pool/a_1_all.deb").unlink()
        for counter in range(30):
            cluster.write_file("trace", str(counter).encode())
            peer.wait_for_generation(cluster.publish_archive())
            if counter % 5 == 4 and not IS_CONTROL:
                peer.stop_process()
                peer.spawn_process()
        is_deleted = try_wait_until(lambda: not peer.format_blob_path(content).exists(), 10)
        return is_deleted, f"the package is deleted 30 generations after its retirement: {is_deleted}"


run_check(check_promise)
