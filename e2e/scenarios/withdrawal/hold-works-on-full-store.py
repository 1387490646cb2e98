#!/usr/bin/env python3
"""A held peer rebuilds a lost catalog from its own store.

Trigger: the store has no room when `hold` runs, and the peer has followed by index deltas. Its catalog is then lost
while no server runs. The control has room.
"""

from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        for counter in range(200):
            cluster.write_file(f"pool/p{counter}_1_all.deb", str(counter).encode())
        peer = cluster.spawn_peer("--min-free-space", "1" if IS_CONTROL else "1000000GB")
        peer.wait_for_generation(cluster.publish_archive())
        cluster.write_file("trace", b"2")
        generation = cluster.publish_archive()
        peer.wait_for_generation(generation)
        peer.run_command("hold")
        peer.stop_process()
        for server in (cluster.origin, *cluster.trackers):
            server.kill_process()
        (peer.state_directory / "catalog.db").unlink()
        peer.spawn_process()
        is_rebuilt = try_wait_until(lambda: peer.get_status()["generation"] == generation, 20)
        return is_rebuilt, f"the held generation is rebuilt: {is_rebuilt}"


run_check(check_promise)
