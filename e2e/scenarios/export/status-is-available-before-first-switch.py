#!/usr/bin/env python3
"""While the servers are up, `status` never shows the generation of a restored state directory.

Trigger: the state directory is replaced with a copy from generation 1, five times. The control keeps the directory.
Expected: the first `status` after each start shows generation 2.
"""

from lib import IS_CONTROL

import shutil

from lib.check import run_check
from lib.cluster import start_cluster
from lib.process import run_command


def read_first_generation(peer):
    while peer.process.poll() is None:
        try:
            return peer.get_status()["generation"]
        except RuntimeError:
            pass


def check_promise():
    with start_cluster() as cluster:
        peer, backup_directory = cluster.spawn_peer(), cluster.directory / "backup"
        cluster.write_file("trace", b"1")
        peer.wait_for_generation(cluster.publish_archive())
        peer.stop_process()
        run_command("cp", "-a", peer.state_directory, backup_directory)
        peer.spawn_process()
        cluster.write_file("trace", b"2")
        peer.wait_for_generation(cluster.publish_archive())
        generations = []
        for _ in range(5):
            peer.stop_process()
            if not IS_CONTROL:
                shutil.rmtree(peer.state_directory)
                run_command("cp", "-a", backup_directory, peer.state_directory)
            peer.spawn_process()
            generations.append(read_first_generation(peer))
        return generations == [cluster.compute_generation(2)] * 5, f"after generation 2, the first status of each start shows {generations}"


run_check(check_promise)
