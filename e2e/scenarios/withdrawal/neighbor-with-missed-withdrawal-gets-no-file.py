#!/usr/bin/env python3
"""Two peers that have both missed a withdrawal refuse the file as soon as one of them learns it.

Trigger: a file is withdrawn while its holder is stopped and the holder's neighbor reaches no server. The holder restarts
while no server answers, and the neighbor requests the file. Neither can know the withdrawal, and sharing must work
without servers, so the neighbor may get it. The servers then return, and only the holder reaches them.
Expected: both peers refuse the file. With --control the neighbor has learned the withdrawal, and never gets the file.
"""

from lib import IS_CONTROL

import contextlib
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.node import FirewalledPeer, list_ports

SHARED_PATH, PATH = "pool/main/shared_1_amd64.deb", "pool/main/example_1_amd64.deb"


def check_promise():
    with start_cluster() as cluster:
        for path in SHARED_PATH, PATH:
            cluster.write_file(path, generate_content(path, 500_000))
        generation = cluster.publish_archive()
        peers = []
        for name in "neighbor", "holder":
            peers.append(FirewalledPeer(cluster, name))
            peers[-1].wait_for_generation(generation)
            wait_until(lambda: peers[-1].get_status()["reachable"], f"a tracker has probed the {name}", 60)
        neighbor, holder = peers
        neighbor.fetch_file(SHARED_PATH)
        holder.fetch_file(PATH)
        # Without the origin, the holder must open a session with the neighbor, and so saves it as a contact.
        cluster.origin.kill_process()
        holder.fetch_file(SHARED_PATH)
        holder.stop_process()
        cluster.origin.spawn_process()
        servers = cluster.origin, *cluster.trackers
        if not IS_CONTROL:
            # SIGSTOP would count as a suspension after 7 to 10 s, and the neighbor would no longer claim a current state.
            neighbor.block_ports(list_ports(*servers))
            for server in servers:
                server.kill_process()
            for server in servers:
                server.spawn_process()
        wait_until(cluster.origin.get_status, "origin started")
        cluster.origin.run_command("withdraw", PATH)
        time.sleep(2)
        for server in servers:
            server.kill_process()
        holder.spawn_process()
        wait_until(lambda: holder.get_status()["neighbor_count"], "the holder has a session with the neighbor", 60)
        time.sleep(8)
        status_code, _ = neighbor.request_path(PATH)
        if IS_CONTROL:
            return status_code != 200, f"the neighbor got status {status_code} for the withdrawn file"
        for server in servers:
            server.spawn_process()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: all(peer.request_path(PATH)[0] == 404 for peer in peers), "both peers refuse the file", 60)
        status_codes = [peer.request_path(PATH)[0] for peer in peers]
        return status_codes == [404, 404], f"neighbor and holder: expected status 404, actual {status_codes}"


run_check(check_promise)
