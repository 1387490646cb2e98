#!/usr/bin/env python3
"""A pause leaves a tracker no work beyond the requests that have arrived meanwhile.

Trigger: the only tracker is stopped until the connections of 3 peers have timed out. Meanwhile 500 other clients send a
ClientHello and leave, as peers do after their dial timeout.
Expected: the tracker computes no handshake for those clients, and the peers continue on their connections. With --released,
the peers are of the previous release, and may dial again. The control does not stop the tracker, and nobody leaves.

`pkgswarm-bench tracker --fault stall` measures the recovery under load.
"""
# variants: --released
from lib import IS_CONTROL

import contextlib
import os
import re
import signal
import socket
import ssl
import sys

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.network import split_address
from lib.process import run_command, start_thread
from lib.protocol import create_session_context

PATH, PEER_COUNT, DEPARTED_COUNT, HANDSHAKE_RECORD_TYPE = "pool/hello_1_all.deb", 3, 500, b"\x16"
IS_RELEASED = "--released" in sys.argv


def encode_client_hello(directory):
    context, output = create_session_context(directory), ssl.MemoryBIO()
    context.set_alpn_protocols(["pkgswarm-tracker/1"])
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output).do_handshake()
    return output.read()


def list_socket_inodes(peers, tracker):
    """Returns the inodes of the established connections from peers to tracker."""
    lines = run_command("ss", "-Htnep", "state", "established", "dst", tracker.address).splitlines()
    return {re.search(r"ino:(\d+)", line)[1] for line in lines if any(f"pid={peer.process.pid}," in line for peer in peers)}


def read_first_byte(client):
    try:
        return client.recv(1)
    except ConnectionResetError:
        return b""


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False, tracker_count=1)
        cluster.start_servers()
        generation, (tracker,) = cluster.publish_suite([("hello", "1", 5000)]), cluster.trackers
        binary_path = os.environ["PKGSWARM_RELEASED_BINARY"] if IS_RELEASED else None
        peers = [cluster.start_peer("--mdns=false", binary_path=binary_path) for _ in range(PEER_COUNT)]
        for peer in peers:
            peer.wait_for_generation(generation)
            peer.wait_for_status("tracker_connected", True)
        inodes, hello, departed_clients = list_socket_inodes(peers, tracker), encode_client_hello(cluster.directory), []
        assert len(inodes) == PEER_COUNT, inodes
        if not IS_CONTROL:
            tracker.pause_process()
            cluster.exit_stack.callback(tracker.process.send_signal, signal.SIGCONT)
            for _ in range(DEPARTED_COUNT):
                client = cluster.exit_stack.enter_context(socket.create_connection(split_address(tracker.address), 60))
                client.sendall(hello)
                client.shutdown(socket.SHUT_WR)  # The tracker sees the FIN of a close, and its response stays readable.
                departed_clients.append(client)
            for peer in peers:
                start_thread(peer.request_path, PATH)
            for peer in peers:
                wait_until(lambda: peer.find_log_lines("tracker connection ended"), f"timeout of {peer.name}", 90)
            tracker.process.send_signal(signal.SIGCONT)
        handshake_count = sum(read_first_byte(client) == HANDSHAKE_RECORD_TYPE for client in departed_clients)
        is_connected = try_wait_until(lambda: all(peer.get_status()["tracker_connected"] for peer in peers), 90)
        new_count = len(list_socket_inodes(peers, tracker) - inodes)
        return is_connected and handshake_count == 0 and (IS_RELEASED or new_count == 0), (
            f"all peers connected: {is_connected}, {new_count} on a new connection; "
            f"handshakes for {len(departed_clients)} departed clients: expected 0, actual {handshake_count}")


run_check(check_promise)
