#!/usr/bin/env python3
"""B5 (JA10): a peer's generation never decreases.

Trigger: the state directory is replaced with an older copy, and the peer starts while no server answers.
Expected: it does not answer from the earlier generation.
The control keeps the state directory.
"""
# expected-failure: after generation 2, status shows

from lib import IS_CONTROL

import shutil
import urllib.error

from lib.cluster import run_command, start_cluster, wait_until
from lib.store import run_check, stop_process


def check_promise():
    with start_cluster() as cluster:
        peer, backup_directory = cluster.start_peer(), cluster.directory / "backup"
        for generation in (1, 2):
            content = cluster.write_file("trace", f"generation {generation}".encode())
            peer.wait_for_generation(cluster.publish_archive())
            assert peer.fetch_file("trace") == content
            stop_process(peer)
            if generation == 1:
                run_command("cp", "-a", peer.state_directory, backup_directory)
                peer.start_process()
        for server in (cluster.origin, *cluster.trackers):
            server.kill_process()
        if not IS_CONTROL:
            shutil.rmtree(peer.state_directory)
            backup_directory.rename(peer.state_directory)
        peer.start_process()
        generation = wait_until(peer.get_status, "peer started")["generation"]
        try:
            answer = peer.fetch_file("trace").decode()
        except urllib.error.HTTPError as error:
            answer = f"status {error.code}"
        return generation != cluster.compute_generation(1) and answer != "generation 1", f"after generation 2, status shows {generation} and the gateway answers with {answer}"


run_check(check_promise)
