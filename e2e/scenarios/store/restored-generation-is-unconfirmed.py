#!/usr/bin/env python3
"""A peer's generation never decreases on an intact disk, and is marked unconfirmed until a source answers.

Trigger: the state directory is replaced with an older copy, and the peer starts while no server answers.
Expected: status marks the earlier generation as unconfirmed, and the gateway refuses its mutable paths. Once the servers
return, the first confirmed generation is the newest one. The control keeps the state directory, and so the generation.
"""

from lib import IS_CONTROL

import shutil
import urllib.error

from lib.check import run_check, wait_until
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
        peer.spawn_process()
        status = wait_until(peer.get_status, "peer started")
        try:
            answer = peer.fetch_file("trace").decode()
        except urllib.error.HTTPError as error:
            answer = f"status {error.code}"
        for server in (cluster.origin, *cluster.trackers):
            server.spawn_process()
        confirmed = wait_until(lambda: (later := peer.get_status())["generation_confirmed"] and later, "generation confirmed", 60)
        actual = status["generation"], status["generation_confirmed"], answer, confirmed["generation"], peer.fetch_file("trace")
        expected = cluster.compute_generation(2 if IS_CONTROL else 1), False, "status 503", cluster.compute_generation(2), content
        return actual == expected, f"generation, confirmation, answer, and both with servers: expected {expected}, actual {actual}"


run_check(check_promise)
