#!/usr/bin/env python3
"""`hold` never pins a peer to a generation that does not exist.

Trigger: `hold` runs before the first publish. Expected: it fails, and the peer follows the first generation.
The control omits `hold`.
"""

from lib import IS_CONTROL

import subprocess

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        peer = cluster.spawn_peer()
        wait_until(peer.get_status, "peer started")
        if not IS_CONTROL:
            subprocess.run([peer.binary_path, "hold", "--state-directory", peer.state_directory], check=False)
        cluster.write_file("trace", b"1")
        cluster.publish_archive()
        return try_wait_until(lambda: peer.get_status()["generation"] == cluster.compute_generation(1), 15), f"generation {peer.get_status()['generation']}"


run_check(check_promise)
