#!/usr/bin/env python3
"""A saturated origin sends the files that the mirrors lack in the order of their popularity.

Trigger: the origin's link has 1 Mbit/s. Six peers request the same two new packages, and four others one package each.
Expected: the six have their packages before the origin has sent twice the size of those.
In the control, the four other peers request nothing.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.network import limit_source_port_rate
from lib.process import start_thread

POPULAR_SIZES = {f"pool/main/popular{index}_1_amd64.deb": 1_100_000 for index in range(2)}
RARE_SIZES = {f"pool/main/rare{index}_1_amd64.deb": 2_500_000 for index in range(4)}
POPULAR_PEER_COUNT, MAX_ORIGIN_BYTES = 6, 2 * sum(POPULAR_SIZES.values())


def check_promise():
    with start_cluster([Mirror().url]) as cluster:
        contents = {path: cluster.write_file(path, generate_content(path, size))
                    for path, size in (POPULAR_SIZES | RARE_SIZES).items()}
        generation = cluster.publish_archive()
        peers, finished_peers = [cluster.spawn_peer() for _ in range(POPULAR_PEER_COUNT + len(RARE_SIZES))], []
        for peer in peers:
            peer.wait_for_generation(generation)
        limit_source_port_rate(cluster.origin.address, "1mbit")

        def download_packages(peer, paths):
            client = PipelinedClient(peer.http_address, paths)
            if all(client.read_response() == (200, contents[path]) for path in paths):
                finished_peers.append(peer)

        start_time, sent_bytes, popular_peers = time.monotonic(), 0, peers[:POPULAR_PEER_COUNT]
        threads = [start_thread(download_packages, peer, POPULAR_SIZES) for peer in popular_peers]
        if not IS_CONTROL:
            for peer, path in zip(peers[POPULAR_PEER_COUNT:], RARE_SIZES):
                start_thread(download_packages, peer, [path])
        while sent_bytes < MAX_ORIGIN_BYTES and any(thread.is_alive() for thread in threads):
            time.sleep(0.5)
            sent_bytes = cluster.origin.get_status()["bytes_uploaded"]
        finished_count = sum(peer in finished_peers for peer in popular_peers)
        return finished_count == POPULAR_PEER_COUNT, (
            f"{finished_count} of {POPULAR_PEER_COUNT} peers had the popular packages after {time.monotonic() - start_time:.0f} s, "
            f"when the origin had sent {sent_bytes / 1e6:.1f} MB")


run_check(check_promise)
