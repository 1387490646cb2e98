#!/usr/bin/env python3
"""The gateway answers no mutable path from an earlier generation.

Trigger: the state directory is replaced with an older copy, and the peer starts while no server answers.
Expected: it does not answer from the earlier generation.
The control keeps the state directory.
"""

from lib import IS_CONTROL

import shutil
import urllib.error

from lib.check import run_check
from lib.cluster import start_cluster
from lib.process import run_command


def check_promise():
    with start_cluster() as cluster:
        peer, backup_directory = cluster.spawn_peer(), cluster.directory / "backup"
        for generation in (1, 2):
            content = cluster.write_file("trace", f"generation {generation}".encode())
            peer.wait_for_generation(cluster.publish_archive())
            assert peer.fetch_file("trace") == content
            peer.stop_process()
            if generation == 1:
                run_command("cp", "-a", peer.state_directory, backup_directory)
                peer.spawn_process()
        for server in (cluster.origin, *cluster.trackers):
            server.kill_process()
        if not IS_CONTROL:
            shutil.rmtree(peer.state_directory)
            backup_directory.rename(peer.state_directory)
        peer.start_process(timeout_s=15)
        try:
            answer = peer.fetch_file("trace").decode()
        except urllib.error.HTTPError as error:
            answer = f"status {error.code}"
        return answer != "generation 1", f"after generation 2, the gateway answers with {answer}"


run_check(check_promise)
