#!/usr/bin/env python3
"""P4, P5: replicas share the first copies with the origin, and replace it at once. Their bytes count as the origin's.

Trigger: a swarm has two replicas and no mirror. Six peers request 24 new packages together. With --killed, the origin is
killed after its acknowledgement. With --silent, its packets are dropped. With --released-peers, half of the peers run
the previous release.
Expected: every peer gets every package without an error, the content servers send at most two copies, and each running
one sends a part. In the control, the origin keeps running.
"""
# variants: --killed --silent --released-peers

from lib import IS_CONTROL

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.network import block_addresses

PATHS, FILE_SIZE, PEER_COUNT = [f"pool/main/example{index}_2_amd64.deb" for index in range(24)], 1_500_000, 6
DESTROYS_ORIGIN = not IS_CONTROL and ("--killed" in sys.argv or "--silent" in sys.argv)


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        cluster.write_file("pool/main/example0_1_amd64.deb", b"earlier version")
        generation, released_count = cluster.publish_archive(), PEER_COUNT // 2 if "--released-peers" in sys.argv else 0
        peers = [cluster.start_peer(binary_path=os.environ["PKGSWARM_RELEASED_BINARY"] if index < released_count else None)
                 for index in range(PEER_COUNT)]
        for peer in peers:
            peer.wait_for_generation(generation)
        contents = [cluster.write_file(path, generate_content(path, FILE_SIZE)) for path in PATHS]
        generation = cluster.publish_archive()
        if DESTROYS_ORIGIN:
            if "--silent" in sys.argv:
                block_addresses(cluster.origin.address)
            cluster.origin.kill_process()
        for peer in peers:
            peer.wait_for_generation(generation)

        def download_packages(peer):
            client = PipelinedClient(peer.http_address, PATHS)
            return all(client.read_response() == (200, content) for content in contents)

        with ThreadPoolExecutor(PEER_COUNT) as executor:
            finished_count = sum(executor.map(download_packages, peers))
        servers = [*([] if DESTROYS_ORIGIN else [cluster.origin]), *cluster.replicas]
        sent_bytes = [server.get_status()["bytes_uploaded"] for server in servers]
        received_bytes, copy_bytes = sum(peer.get_status()["bytes_from_origin"] for peer in peers), len(PATHS) * FILE_SIZE
        return finished_count == PEER_COUNT and copy_bytes <= received_bytes <= 2 * copy_bytes and min(sent_bytes) >= FILE_SIZE // 2, (
            f"{finished_count} of {PEER_COUNT} peers finished; bytes_from_origin: expected {copy_bytes} to {2 * copy_bytes}, "
            f"actual {received_bytes}; the running content servers sent {sent_bytes}")


run_check(check_promise)
