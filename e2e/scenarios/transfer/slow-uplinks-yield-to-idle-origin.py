#!/usr/bin/env python3
"""A few slow peers do not exchange a large package for minutes beside an idle origin.

Trigger: only the origin has a package of 64 MB. Three peers that upload at 250 kB/s request it at once.
Expected: all have the package within 25 s. In the control, the peers have no upload limit.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread

PATH, TIMEOUT_S = "pool/main/large_2_amd64.deb", 25
PEER_FLAGS = [] if IS_CONTROL else ["--max-upload-rate", "250kB"]


def check_promise():
    with start_cluster([Mirror().url]) as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, 64_000_000))
        generation = cluster.publish_archive()
        peers, finished_peers = [cluster.spawn_peer(*PEER_FLAGS) for _ in range(3)], []
        for peer in peers:
            peer.wait_for_generation(generation)

        def download_package(peer):
            if PipelinedClient(peer.http_address, [PATH]).read_response() == (200, content):
                finished_peers.append(peer)

        deadline = time.monotonic() + TIMEOUT_S
        for thread in [start_thread(download_package, peer) for peer in peers]:
            thread.join(max(deadline - time.monotonic(), 0))
        return len(finished_peers) == len(peers), (
            f"{len(finished_peers)} of {len(peers)} peers finished; remaining MB: "
            f"{[peer.get_status()['remaining_bytes'] // 10**6 for peer in peers]}")


run_check(check_promise)
