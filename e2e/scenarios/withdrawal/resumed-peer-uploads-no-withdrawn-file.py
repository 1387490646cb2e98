#!/usr/bin/env python3
"""A returning peer uploads nothing until it has learned the withdrawals that it missed.

Trigger: a file is withdrawn while its holder and a neighbor are suspended for 11 s. Both resume while the origin and the
trackers are stopped, so their queries fail. The neighbor then requests the file.
Expected: the holder does not upload it. In the control, the servers keep running.
"""

from lib import IS_CONTROL

import signal
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.node import FirewalledPeer

SHARED_PATH, PATH = "pool/main/shared_1_amd64.deb", "pool/main/example_1_amd64.deb"
SUSPENSION_S = 11


def check_promise():
    with start_cluster() as cluster:
        for path in SHARED_PATH, PATH:
            cluster.write_file(path, generate_content(path, 500_000))
        generation = cluster.publish_archive()
        peers = []
        for name in "neighbor", "holder":
            peers.append(FirewalledPeer(cluster, name))
            peers[-1].wait_for_generation(generation)
            peers[-1].fetch_file(SHARED_PATH)
            time.sleep(2)  # The tracker must know the holder.
        neighbor, holder = peers
        holder.fetch_file(PATH)
        for peer in peers:
            peer.pause_process()
        # The restart closes the connections, whose buffers would deliver the withdrawal to a paused process.
        servers = cluster.origin, *cluster.trackers
        for server in servers:
            server.kill_process()
            server.spawn_process()
        wait_until(cluster.origin.get_status, "origin started", 60)
        cluster.origin.run_command("withdraw", PATH)
        time.sleep(SUSPENSION_S)
        if not IS_CONTROL:
            for server in servers:
                server.kill_process()
        for peer in peers:
            peer.process.send_signal(signal.SIGCONT)
        wait_until(lambda: all("after a suspension" in peer.log_path.read_text() for peer in peers), "resume detected", 60)
        status_code, _ = neighbor.request_path(PATH)
        return status_code != 200, f"the neighbor got status {status_code} for the withdrawn file"


run_check(check_promise)
