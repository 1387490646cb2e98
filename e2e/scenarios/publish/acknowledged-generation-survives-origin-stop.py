#!/usr/bin/env python3
"""Every connected peer eventually sees an acknowledged generation.

Trigger: the origin stops after the acknowledgement, before a briefly paused peer has fetched anything.
The swarm has two replicas, or none with --without-replicas.
Control: the origin keeps running.
Expected: the peer reaches the generation within 45 s.
"""
# variants: --without-replicas
# expected-failure --without-replicas: acknowledged; the peer is on

from lib import IS_CONTROL

import contextlib
import signal
import sys

from lib.archive import write_suite
from lib.check import run_check, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster(replica_count=0 if "--without-replicas" in sys.argv else 2) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 50_000)])
        peer = cluster.spawn_peer()
        peer.wait_for_generation(cluster.publish_once()["generation"])
        peer.fetch_file("dists/stable/Release")
        peer.pause_process()
        write_suite(cluster.archive_directory, [("hello", "1.1", 50_000)])
        generation = cluster.publish_once()["generation"]
        if not IS_CONTROL:
            cluster.origin.kill_process()
        peer.process.send_signal(signal.SIGCONT)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: peer.get_status()["generation"] == generation, "peer switched", 45)
        peer_generation, (status, _) = peer.get_status()["generation"], peer.fetch_response("dists/stable/Release", timeout_s=60)
        return peer_generation == generation, (
            f"generation {generation} acknowledged; the peer is on {peer_generation} and answers {status} for Release")


run_check(check_promise)
