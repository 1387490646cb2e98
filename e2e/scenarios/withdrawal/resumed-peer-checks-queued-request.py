#!/usr/bin/env python3
"""A resumed peer uploads nothing until it has learned the withdrawals that it missed.

Trigger: a file is withdrawn while its holders are suspended for 11 s. A neighbor that reaches no server requests it
on the open sessions just before the holders resume. They reach every server, and a link has appeared, without a route.
The request races with the detection of the resume, so there are several holders.
Expected: no holder uploads the file. In the control, the request follows the detection.
"""

from lib import IS_CONTROL

import signal
import threading
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.node import FirewalledPeer, list_ports
from lib.process import run_command

PATH = "pool/main/example_1_amd64.deb"
HOLDER_COUNT, SUSPENSION_S = 10, 11
SHARED_PATHS = [f"pool/main/shared{index}_1_amd64.deb" for index in range(HOLDER_COUNT)]


def check_promise():
    with start_cluster() as cluster:
        for path in *SHARED_PATHS, PATH:
            cluster.write_file(path, generate_content(path, 20_000))
        generation = cluster.publish_archive()
        neighbor, *holders = peers = [FirewalledPeer(cluster, f"peer{index}") for index in range(1 + HOLDER_COUNT)]
        for peer in peers:
            peer.wait_for_generation(generation)
            wait_until(lambda: peer.get_status()["reachable"], "a tracker has probed the peer", 60)
        for holder, shared_path in zip(holders, SHARED_PATHS):
            holder.run_command("get", PATH, shared_path)
        # Without the origin, the neighbor must open a session with each holder.
        cluster.origin.kill_process()
        wait_until(lambda: neighbor.run_command("get", *SHARED_PATHS), "sessions opened", 60)

        def signal_holders(signal_number):
            for holder in holders:
                holder.process.send_signal(signal_number)

        servers = cluster.origin, *cluster.trackers
        neighbor.block_ports(list_ports(*servers))
        signal_holders(signal.SIGSTOP)
        # The restart closes the connections, whose buffers would deliver the withdrawal.
        for server in servers:
            server.kill_process()
            server.spawn_process()
        wait_until(cluster.origin.get_status, "origin started", 60)
        cluster.origin.run_command("withdraw", PATH)
        time.sleep(SUSPENSION_S)
        run_command("ip", "link", "add", "office", "type", "veth", "peer", "name", "router")
        threading.Timer(0.5, signal_holders, [signal.SIGCONT]).start()
        if IS_CONTROL:
            wait_until(lambda: all("after a suspension" in holder.log_path.read_text() for holder in holders), "resume detected", 60)
        status_code, _ = neighbor.request_path(PATH, 5)
        return status_code != 200, f"the neighbor got status {status_code} for the withdrawn file"


run_check(check_promise)
