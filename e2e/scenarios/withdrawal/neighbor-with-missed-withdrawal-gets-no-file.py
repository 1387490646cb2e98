#!/usr/bin/env python3
"""R11 (a started peer uploads nothing until it has learned missed withdrawals). It conflicts with N7 here.

Trigger: a file is withdrawn while its holder is stopped and the holder's neighbor reaches no server. The holder restarts
while no server answers, and the neighbor requests the file.
Expected: the holder does not upload it. With --control the neighbor has learned the withdrawal.
"""
# expected-failure: the neighbor got status 200

from lib import IS_CONTROL

import time

from lib.aging import Peer, list_ports, run_check
from lib.cluster import generate_content, start_cluster, wait_until

SHARED_PATH, PATH = "pool/main/shared_1_amd64.deb", "pool/main/example_1_amd64.deb"


def check_promise():
    with start_cluster() as cluster:
        for path in SHARED_PATH, PATH:
            cluster.write_file(path, generate_content(path, 500_000))
        generation = cluster.publish_archive()
        peers = []
        for name in "neighbor", "holder":
            peers.append(Peer(cluster, name))
            peers[-1].wait_for_generation(generation)
            wait_until(lambda: peers[-1].get_status()["reachable"], f"a tracker has probed the {name}", 60)
        neighbor, holder = peers
        neighbor.fetch_file(SHARED_PATH)
        holder.fetch_file(PATH)
        # Without the origin, the holder must open a session with the neighbor, and so saves it as a contact.
        cluster.origin.kill_process()
        holder.fetch_file(SHARED_PATH)
        holder.stop_process()
        cluster.origin.start_process()
        servers = cluster.origin, *cluster.trackers
        if not IS_CONTROL:
            # SIGSTOP would count as a suspension after 7 to 10 s, and the neighbor would no longer claim a current state.
            neighbor.block_ports(list_ports(*servers))
            for server in servers:
                server.kill_process()
            for server in servers:
                server.start_process()
        wait_until(cluster.origin.get_status, "origin started")
        cluster.origin.run_command("withdraw", PATH)
        time.sleep(2)
        for server in servers:
            server.kill_process()
        holder.start_process()
        wait_until(lambda: holder.get_status()["neighbor_count"], "the holder has a session with the neighbor", 60)
        time.sleep(8)
        status_code, _ = neighbor.request_path(PATH)
        return status_code != 200, f"the neighbor got status {status_code} for the withdrawn file"


run_check(check_promise)
