#!/usr/bin/env python3
"""A request for a file that nobody has fails in bounded time, also beside a stopped replica and other downloads.

Trigger: a retired package is withdrawn and restored, so that it is lost. One of two replicas stops.
Six held peers request that package while they slowly receive another from a peer.
Expected: every request ends within 60 s. In the control both replicas run.
"""
# slow
from lib import IS_CONTROL

import concurrent.futures
import hashlib
import time

from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import start_thread

LIMIT_S, PEER_COUNT, LOST_PATH, OTHER_PACKAGE = 60, 6, "pool/hello_1_all.deb", ("other", "1", 12_000_000)


def check_promise():
    with create_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(PEER_COUNT) as executor:
        cluster.start_servers(replica_count=2, origin_arguments=("--delta-threads", "0"))
        holder = cluster.start_peer()
        peers = [cluster.start_peer("--max-download-rate", "1Mbit/s") for _ in range(PEER_COUNT)]
        generation = cluster.publish_suite([("hello", "1", 5000), OTHER_PACKAGE])
        lost_hash = hashlib.sha256((cluster.archive_directory / LOST_PATH).read_bytes()).hexdigest()
        for peer in [holder, *peers]:
            peer.wait_for_generation(generation)
            peer.run_command("hold")
        holder.fetch_file("pool/other_1_all.deb")
        cluster.publish_suite([("hello", "2", 5000), OTHER_PACKAGE])
        cluster.origin.run_command("withdraw", lost_hash)
        time.sleep(2)
        cluster.origin.run_command("withdraw", "--undo", lost_hash)
        cluster.change_roster("set-mirror-rate", cluster.mirror.url, "1")
        time.sleep(2)
        if not IS_CONTROL:
            cluster.replicas[0].stop_process()
        for peer in peers:
            start_thread(peer.request_path, "pool/other_1_all.deb")
        start_time, requests = time.monotonic(), [executor.submit(peer.request_path, LOST_PATH) for peer in peers]
        ended, waiting = concurrent.futures.wait(requests, LIMIT_S)
        wait_s, statuses = time.monotonic() - start_time, [request.result()[0] for request in ended]
        for peer in peers:
            peer.kill_process()
        assert set(statuses) <= {404, 503}, statuses
        return not waiting, f"requests that have not ended after {wait_s:.0f} s: {len(waiting)}; statuses: {statuses}"


run_check(check_promise)
