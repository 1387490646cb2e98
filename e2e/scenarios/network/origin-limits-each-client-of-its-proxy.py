#!/usr/bin/env python3
"""The origin's limits for one address apply to each client of a reverse proxy, and not to the proxy.

Trigger: a proxy opens 70 transfers for one client, and then 10 transfers and 300 sessions for others. It is on loopback.
Expected: the first client gets 64 transfers, and no other client is refused. In the control, there is no proxy.
With --other-host, the proxy has another address, which --trusted-proxy names.
"""
# variants: --other-host

from lib import IS_CONTROL

import socket
import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import create_cluster
from lib.network import split_address
from lib.process import run_command

PATH, PROXY_HOST = "pool/tool_1_all.deb", "198.51.100.1" if "--other-host" in sys.argv else "127.0.0.1"


def check_promise():
    run_command("ip", "address", "add", "198.51.100.1/16", "dev", "lo")
    connections = []
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=() if PROXY_HOST == "127.0.0.1" else ("--trusted-proxy", f"{PROXY_HOST}/32"))
        cluster.write_file(PATH, generate_content(PATH, 20_000_000))
        cluster.publish_archive()

        def is_admitted(client_number, path, header=""):
            """Leaves the response unread, so that it keeps its slot."""
            client_host = f"198.51.{client_number // 250}.{client_number % 250 + 1}"
            connection = socket.socket()
            connections.append(connection)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.bind((client_host if IS_CONTROL else PROXY_HOST, 0))
            connection.connect(split_address(cluster.origin.address))
            connection.sendall(f"GET /{path} HTTP/1.1\r\nHost: origin\r\nX-Forwarded-For: {client_host}\r\n{header}\r\n".encode())
            return connection.recv(12)[9:] in (b"200", b"101")

        first_count = sum(is_admitted(0, PATH) for _ in range(70))
        transfer_count = sum(is_admitted(number, PATH) for number in range(1, 11))
        session_count = sum(is_admitted(number, ".pkgswarm/session", "Connection: Upgrade\r\nUpgrade: pkgswarm/1\r\n") for number in range(1, 301))
        return (first_count, transfer_count, session_count) == (64, 10, 300), (
            f"one client got {first_count} of 70 transfers; the others got {transfer_count} of 10 transfers and {session_count} of 300 sessions")


run_check(check_promise)
