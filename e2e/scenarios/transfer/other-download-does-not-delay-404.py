#!/usr/bin/env python3
"""A download fails after 1 to 10 s if every server lacks the file and it has no holder.

Trigger: two peers request a retired package that nobody has any more. One of them is also downloading an unrelated
package from a third peer, at a limited rate.
Expected: it gets its 404 within 10 s. The script allows 30 s. With --control there is no unrelated download.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread

LOST_PATH, OTHER_PATH = "pool/main/lost_1_amd64.deb", "pool/main/other_1_amd64.deb"


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url], origin_arguments=("--retained-generations", "1")) as cluster:
        lost_content = cluster.write_file(LOST_PATH, generate_content(LOST_PATH, 500_000))
        cluster.write_file(OTHER_PATH, generate_content(OTHER_PATH, 30_000_000))
        generation = cluster.publish_archive()
        peers = [cluster.spawn_peer(), cluster.spawn_peer("--max-download-rate", "200kB/s"), cluster.spawn_peer()]
        holder, peer, second_requester = peers
        for node in peers:
            node.wait_for_generation(generation)
        holder.fetch_file(OTHER_PATH)
        for path in LOST_PATH, OTHER_PATH:
            (cluster.archive_directory / path).unlink()
        for version in range(3):
            cluster.write_file("trace", bytes([version]))
            generation = cluster.publish_archive()
            for node in peers:
                node.wait_for_generation(generation)
        wait_until(lambda: not cluster.origin.format_blob_path(lost_content).exists(), "the origin has collected the file")

        if not IS_CONTROL:
            start_thread(PipelinedClient(peer.http_address, [OTHER_PATH]).read_response)
            wait_until(lambda: peer.get_status()["bytes_from_peers"] > 500_000, "the unrelated download runs", 30)
        second_client = PipelinedClient(second_requester.http_address, [LOST_PATH])
        start_time = time.monotonic()
        try:
            result = f"status {peer.fetch_response(LOST_PATH, 30)[0]}"
        except TimeoutError:
            result = "no answer"
        second_client.close()
        return result == "status 404", f"a file that nobody has got {result} after {time.monotonic() - start_time:.0f} s"


run_check(check_promise)
