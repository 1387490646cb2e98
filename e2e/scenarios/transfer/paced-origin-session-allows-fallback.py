#!/usr/bin/env python3
"""A download that stays below 32 KiB/s falls back after at most 10 s.

Trigger: only the origin has a package of 2.5 MB. Another TCP transfer fills the origin's link of 10 Mbit/s, and the origin's
session yields to its queue.
Expected: the package arrives within 100 s (it takes 76 s at 32 KiB/s), usually within 30 s.
The control has no other transfer.
"""
# slow

from lib import IS_CONTROL

import socket
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.network import allocate_address, limit_source_port_rate, split_address
from lib.process import run_command, start_thread

PATH, TIMEOUT_S = "pool/main/large_2_amd64.deb", 100


def start_competing_transfer():
    address = split_address(allocate_address())
    run_command("tc", "-batch", "-",
                input=f"filter add dev lo parent 1: protocol ip u32 match ip sport {address[1]} 0xffff flowid 1:1\n")
    listener = socket.create_server(address)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    receiver, (sender, _) = socket.create_connection(address), listener.accept()

    def send_data():
        while True:
            sender.sendall(bytes(65536))

    def discard_data():
        while receiver.recv(65536):
            pass

    start_thread(send_data)
    start_thread(discard_data)


def check_promise():
    with start_cluster([Mirror().url]) as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, 2_500_000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        limit_source_port_rate(cluster.origin.address, "10mbit")

        start_time, client, responses = time.monotonic(), PipelinedClient(peer.http_address, [PATH]), []
        client.reader.peek(1)
        if not IS_CONTROL:
            start_competing_transfer()
        start_thread(lambda: responses.append(client.read_response())).join(TIMEOUT_S)
        has_arrived = responses == [(200, content)]
        return has_arrived, (f"arrived: {has_arrived}, after {time.monotonic() - start_time:.1f} s; "
                             f"{peer.get_status()['remaining_bytes']} bytes remain")


run_check(check_promise)
