#!/usr/bin/env python3
"""A slow or silent neighbor is only disconnected, never banned (docs/reference/security.md#bans).

Trigger: an honest holder with a slow upload queue sends a piece, and owes another. Its own client requests a package every
0.5 s, so its subscriptions keep arriving. The downloader's data segments are lost for 9 s after that piece,
and the holder's segments from 26.3 s to 31.3 s. The upload limit stands for a pacer that has yielded to congestion.
Expected: banned_count of the downloader is 0. The control loses no packet.
"""
# intermittent-failure: banned_count: expected 0, actual 1 .*withholds accepted pieces

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.network import split_address
from lib.node import FirewalledPeer
from lib.process import run_command

PATH, PIECE_SIZE = "pool/main/example_1_amd64.deb", 16384
RECEIPT_LOSS_S, CLOSE_LOSS_START_S, CLOSE_LOSS_S, OBSERVATION_S, REQUEST_INTERVAL_S = 9, 26.3, 5, 33, 0.5


def add_loss_rules(holder, downloader):
    """Drops the session's packets while the sets lossy_downloader and lossy_holder have an element. A piece adds the first."""
    holder_port, downloader_port = (split_address(peer.address)[1] for peer in (holder, downloader))
    from_holder = f"tcp sport {holder_port}", f"tcp dport {downloader_port}"
    from_downloader = f"tcp dport {holder_port}", f"tcp sport {downloader_port}"
    rules = [f"{match} meta length > {PIECE_SIZE // 2} add @lossy_downloader {{ meta l4proto timeout {RECEIPT_LOSS_S}s }}"
             for match in from_holder]
    rules += [f"{match} tcp flags & psh == psh meta l4proto @lossy_downloader counter drop" for match in from_downloader]
    rules += [f"{match} meta l4proto @lossy_holder counter drop" for match in from_holder]
    sets = "".join(f"set {name} {{ type inet_proto; flags dynamic, timeout; }}\n" for name in ("lossy_downloader", "lossy_holder"))
    run_command("nft", "-f", "-", input=f"table inet loss {{\n{sets}chain input {{\ntype filter hook input priority 0\n"
                                        + "\n".join(rules) + "\n}\n}\n")


def check_promise():
    with start_cluster() as cluster:
        later_paths = [f"pool/main/later{index}_1_amd64.deb" for index in range(int(OBSERVATION_S / REQUEST_INTERVAL_S) + 1)]
        for path in later_paths:
            cluster.write_file(path, generate_content(path, 2000))
        cluster.write_file(PATH, generate_content(PATH, 3 * PIECE_SIZE))
        generation = cluster.publish_archive()
        downloader = FirewalledPeer(cluster, "downloader", "--mdns=false")
        downloader.wait_for_generation(generation)
        holder = FirewalledPeer(cluster, "holder", "--mdns=false", "--max-upload-rate", "450B/s")
        holder.wait_for_generation(generation)
        holder.fetch_file(PATH)
        for peer in holder, downloader:
            peer.wait_for_status("reachable", True)
        time.sleep(3)  # The holder announces the file within 2 s.
        if not IS_CONTROL:
            add_loss_rules(holder, downloader)
        initial_bytes = downloader.get_status()["bytes_from_peers"]
        clients = [PipelinedClient(downloader.http_address, [PATH])]
        wait_until(lambda: downloader.get_status()["bytes_from_peers"] >= initial_bytes + PIECE_SIZE, "the first piece has arrived")
        piece_time, has_second_loss = time.monotonic(), IS_CONTROL
        for index, path in enumerate(later_paths):
            time.sleep(max(piece_time + index * REQUEST_INTERVAL_S - time.monotonic(), 0))
            clients.append(PipelinedClient(holder.http_address, [path]))
            if not has_second_loss and time.monotonic() - piece_time >= CLOSE_LOSS_START_S:
                run_command("nft", "add", "element", "inet", "loss", "lossy_holder", f"{{ tcp timeout {CLOSE_LOSS_S}s }}")
                has_second_loss = True
        ban_count = downloader.get_status()["banned_count"]
        reasons = [line.split("reason=")[-1] for line in downloader.find_log_lines("banned a peer")]
        return ban_count == 0, f"banned_count: expected 0, actual {ban_count} {reasons}"


run_check(check_promise)
