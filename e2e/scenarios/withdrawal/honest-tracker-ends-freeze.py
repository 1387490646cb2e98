#!/usr/bin/env python3
"""SEC3: "Somebody who controls all of a peer's paths can freeze it. One honest tracker, peer or mirror ends the freeze."

Trigger: one of three trackers is replaced by a mock with its key, which answers each ping with a confirming pong and sends no state.
A peer that prefers this tracker can reach the two honest trackers and the origin. The roster's three mirrors lag.
The origin publishes a generation and withdraws a package. --poll-interval is 0.1 s instead of 30 s, so 30 s stand for 2.5 hours.
Expected: within 30 s the peer shows the generation and refuses the package. The control's mock sets may_be_behind in its pongs.
"""
from lib import IS_CONTROL

import base64
import socket
import ssl
import struct

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.network import split_address
from lib.process import run_command, start_thread
from lib.protocol import decode_fields, encode_field, encode_varint, read_varint

PKCS8_ED25519_PREFIX = bytes.fromhex("302e020100300506032b657004220420")
SELF_FIELD, PONG_FIELD, PING_FIELD, MAY_BE_BEHIND_FIELD = 2, 7, 9, 20


def create_tracker_context(directory, tracker_key_path):
    seed = base64.b64decode(tracker_key_path.read_text().strip().split("+", 4)[4])[1:]
    key_path, certificate_path = directory / "mock.key", directory / "mock.crt"
    key_path.write_text(f"-----BEGIN PRIVATE KEY-----\n{base64.b64encode(PKCS8_ED25519_PREFIX + seed).decode()}\n-----END PRIVATE KEY-----\n")
    run_command("openssl", "req", "-x509", "-key", key_path, "-subj", "/CN=tracker", "-out", certificate_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    context.set_alpn_protocols(["pkgswarm-tracker/1"])
    return context


def serve_connection(context, tcp_socket):
    try:
        with context.wrap_socket(tcp_socket, server_side=True) as connection, connection.makefile("rb") as reader:
            reply = encode_field(SELF_FIELD, struct.pack("<QB4sH", 1, 1, socket.inet_aton("127.0.0.1"), 9))
            while connection.selected_alpn_protocol():
                if decode_fields(reader.read(read_varint(reader)))[PING_FIELD]:
                    reply += encode_field(PONG_FIELD, 1) + encode_field(MAY_BE_BEHIND_FIELD, int(IS_CONTROL))
                connection.sendall(encode_varint(len(reply)) + reply)
                reply = b""
    except (OSError, EOFError):
        pass


def accept_connections(context, listener):
    while True:
        start_thread(serve_connection, context, listener.accept()[0])


def check_promise():
    mirrors = [Mirror(), Mirror()]
    with start_cluster(mirror_urls=[mirror.url for mirror in mirrors], has_mirror=True) as cluster:
        for mirror in mirrors:
            mirror.directory = cluster.mirror_directory
        generation = cluster.publish_suite([("hello", "1", 5000), ("malware", "1", 5000)])
        peer = cluster.start_peer("--poll-interval", "100ms")
        peer.wait_for_generation(generation)
        peer.fetch_file("pool/malware_1_all.deb")
        peer.stop_process()
        liar = cluster.trackers[0]
        liar.kill_process()
        context = create_tracker_context(cluster.directory, cluster.directory / "keys/0.key")
        start_thread(accept_connections, context, socket.create_server(split_address(liar.address)))

        def start_peer_at_mock():
            """Each start selects a random preferred tracker."""
            peer.start_process()
            if wait_until(lambda: peer.get_status().get("tracker_address"), "the peer has a tracker") == liar.address:
                return True
            peer.stop_process()
            return False

        wait_until(start_peer_at_mock, "the peer prefers the mock", 90)
        peer.wait_for_status("generation_confirmed", True)
        generation = cluster.publish_suite([("hello", "2", 5000), ("malware", "1", 5000)], synchronizes_mirror=False)
        cluster.origin.run_command("withdraw", "pool/malware_1_all.deb")
        try_wait_until(lambda: peer.get_status()["generation"] == generation and peer.request_path("pool/malware_1_all.deb")[0] == 404, 30, 0.5)
        actual = peer.get_status()["generation"], peer.request_path("pool/malware_1_all.deb")[0]
        return actual == (generation, 404), f"generation and status of the withdrawn package: expected {(generation, 404)}, actual {actual}"


run_check(check_promise)
