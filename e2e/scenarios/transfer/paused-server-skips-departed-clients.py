#!/usr/bin/env python3
"""After a pause, an HTTP server answers the clients that still wait, and spends no response on those that have left.

Trigger: the origin is stopped. Meanwhile 1,000 clients request a package and close their connections, 20 request it and
half-close, and 20 request it and wait. The variants do that to a replica and to a peer's gateway.
Expected: the 40 get the package, and the server writes less than half of what responses to the others would take.
The control has no clients that leave.

`pkgswarm-bench overload` measures the recovery time, and the throughput in an overload.
"""
# variants: --replica --gateway
from lib import IS_CONTROL

import re
import resource
import signal
import socket
import sys
import time
from pathlib import Path

from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.network import split_address

PATH, DEPARTED_COUNT, REMAINING_COUNT = "pool/hello_1_all.deb", 1000, 40
# The server defers a connection after 0.25 s.
PAUSE_S = 1


def count_written_bytes(server):
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{server.process.pid}/io").read_text())[1])


def send_request(server):
    client = socket.create_connection(split_address(server.http_address), 60)
    client.sendall(f"GET /{PATH} HTTP/1.1\r\nHost: server\r\nConnection: close\r\n\r\n".encode())
    return client


def check_promise():
    resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, replica_count=int("--replica" in sys.argv))
        cluster.publish_suite([("hello", "1", 3000)])
        content = (cluster.archive_directory / PATH).read_bytes()
        server = cluster.start_peer() if "--gateway" in sys.argv else cluster.servers[-1]
        wait_until(lambda: server.fetch_response(PATH) == (200, content), "package served", 60)
        server.pause_process()
        cluster.exit_stack.callback(server.process.send_signal, signal.SIGCONT)
        for _ in range(0 if IS_CONTROL else DEPARTED_COUNT):
            send_request(server).close()
        clients = [cluster.exit_stack.enter_context(send_request(server)) for _ in range(REMAINING_COUNT)]
        for client in clients[::2]:
            client.shutdown(socket.SHUT_WR)
        time.sleep(PAUSE_S)
        initial_bytes = count_written_bytes(server)
        server.process.send_signal(signal.SIGCONT)
        responses = [client.makefile("rb").read() for client in clients]
        correct_count = sum(response.startswith(b"HTTP/1.1 200 OK\r\n") and response.endswith(content) for response in responses)
        written_bytes, max_bytes = count_written_bytes(server) - initial_bytes, DEPARTED_COUNT * len(content) // 2
        return correct_count == REMAINING_COUNT and written_bytes < max_bytes, (
            f"correct responses: expected {REMAINING_COUNT}, actual {correct_count}; "
            f"written bytes: expected under {max_bytes}, actual {written_bytes}")


run_check(check_promise)
