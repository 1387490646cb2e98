#!/usr/bin/env python3
"""A peer that reaches only mirrors follows generations, and the roster holds 3,840 withdrawals.

Trigger: 3,500 withdrawals make the signed state larger than 110 kB. The peer's three mirrors each send 20 kB/s, as
through one link of 480 kbit/s. Expected: the peer shows the next generation within 45 s; the three states take 7 s.
With --control one hash is withdrawn.
"""

from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror


def check_promise():
    mirrors = [Mirror(bytes_per_second=20_000) for _ in range(3)]
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        for mirror in mirrors:
            mirror.directory = cluster.archive_directory
        cluster.write_file("pool/first_1_all.deb", generate_content("first", 10_000))
        peer = cluster.spawn_peer("--poll-interval", "2s")
        peer.wait_for_generation(cluster.publish_archive())
        peer.stop_process()

        cluster.origin.run_command("withdraw", *(generate_content(index, 32).hex() for index in range(1 if IS_CONTROL else 3500)))
        cluster.write_file("pool/second_1_all.deb", generate_content("second", 10_000))
        generation = cluster.publish_archive()
        for server in cluster.origin, *cluster.trackers:
            server.kill_process()
        peer.spawn_process()
        has_followed = try_wait_until(lambda: peer.get_status()["generation"] == generation, 45, 0.5)
        state_size = (cluster.archive_directory / ".pkgswarm/state").stat().st_size
        return has_followed, (f"expected generation {generation}, actual {peer.get_status()['generation']}; the state has "
                              f"{state_size} bytes, and the mirrors sent {sum(mirror.sent_bytes for mirror in mirrors)}")


run_check(check_promise)
