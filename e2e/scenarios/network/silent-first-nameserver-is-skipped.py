#!/usr/bin/env python3
"""A peer follows generations on a host whose name resolution is slow but succeeds.

Kind of fault: a fixed timeout includes name resolution, and is not longer than the resolver's own timeout of 5 s.
Trigger: resolv.conf lists two name servers. The first drops every query, and the second answers. Each of
the swarm's servers has its own DNS name. The C library resolves each name in 5 s, and stock apt works.
Expected: within 90 s the peer has the generation and a tracker. In the control, the working name server is first.
"""

from lib import IS_CONTROL

import contextlib
import shlex
import socket
import struct
import tempfile
import time

from lib.apt import AptRoot
from lib.archive import write_suite
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.process import run_command, start_thread

SILENT_SERVER, WORKING_SERVER, TIMEOUT_S = "127.0.0.54", "127.0.0.55", 90


def bind_name_server(address):
    server_socket = socket.socket(type=socket.SOCK_DGRAM)
    server_socket.bind((address, 53))
    return server_socket


def answer_queries(server_socket):
    """Answers each A query with 127.0.0.1, and each other query with no record."""
    while True:
        query, source = server_socket.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        record = b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 60, 4, 127, 0, 0, 1) if question[-4:-2] == b"\0\1" else b""
        server_socket.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, bool(record), 0, 0) + question + record, source)


def check_promise():
    silent_socket = bind_name_server(SILENT_SERVER)
    start_thread(answer_queries, bind_name_server(WORKING_SERVER))
    mirror = Mirror(host="127.0.0.1")
    mirror_url = mirror.url.replace("127.0.0.1", "mirror.example.org")
    with contextlib.ExitStack() as stack:
        resolver_file = stack.enter_context(tempfile.NamedTemporaryFile("w"))
        print(f"nameserver {WORKING_SERVER}", file=resolver_file, flush=True)
        run_command("mount", "--bind", resolver_file.name, "/etc/resolv.conf")  # The mount namespace is private.
        cluster = stack.enter_context(start_cluster([mirror_url], host="server{port}.example.org"))
        mirror.directory = cluster.archive_directory
        write_suite(cluster.archive_directory, [("tool", "1", 5000)])
        generation = cluster.publish_archive()

        # Only the peer and apt use this configuration.
        client_path, launcher_path = cluster.directory / "resolv.conf", cluster.directory / "run-with-resolver"
        servers = (WORKING_SERVER, SILENT_SERVER) if IS_CONTROL else (SILENT_SERVER, WORKING_SERVER)
        client_path.write_text("".join(f"nameserver {server}\n" for server in servers))
        prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {client_path} /etc/resolv.conf && exec "$@"', "sh"]
        launcher_path.write_text(f"#!/bin/sh\nexec {shlex.join(prefix)} {cluster.binary_path} \"$@\"\n")
        launcher_path.chmod(0o755)
        root = AptRoot(cluster.directory / "stock", f"deb [trusted=yes] {mirror_url} stable main\n")
        start_time = time.monotonic()
        result = root.run_program(*prefix, "apt-get", "update", "--error-on=any")
        stock_duration_s = time.monotonic() - start_time
        if result.returncode:
            raise RuntimeError(f"stock apt exited {result.returncode}: {result.stdout}")

        binary_path, cluster.binary_path = cluster.binary_path, launcher_path
        peer = cluster.spawn_peer()
        peer.binary_path = binary_path
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: time.sleep(0.5) or (status := peer.get_status())["generation"] == generation and status["tracker_connected"],
                       "peer is connected", TIMEOUT_S)
        status = peer.get_status()
        silent_socket.close()
        return status["generation"] == generation and status["tracker_connected"], (
            f"stock 'apt-get update' succeeds in {stock_duration_s:.1f} s; the peer has generation {status['generation']} "
            f"of {generation}, tracker_connected={status['tracker_connected']}")


run_check(check_promise)
