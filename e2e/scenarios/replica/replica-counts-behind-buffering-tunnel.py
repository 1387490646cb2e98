#!/usr/bin/env python3
"""A publish that needs a replica waits while the copy advances.

Trigger: the only replica's address is a TCP tunnel that buffers 2 MiB, the window of `ssh -L`, and forwards 80 kB/s.
A package of 2 MB is published. The replica receives bytes all the time.
Expected: the publish exits 0. The control has the same rate with a buffer of 16 kB.
"""
from lib import IS_CONTROL

import contextlib
import queue
import socket
import threading
import time

from lib.check import run_check
from lib.cluster import create_cluster
from lib.network import allocate_address, split_address
from lib.process import format_output
from lib.replica import publish_version

CHUNK_SIZE, BYTES_PER_SECOND = 8192, 80_000
BUFFER_SIZE = 16 << 10 if IS_CONTROL else 2 << 20


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_stream(source, destination, is_limited):
    chunks = queue.Queue(BUFFER_SIZE // CHUNK_SIZE)

    def read_chunks():
        with contextlib.suppress(OSError):
            while chunk := source.recv(CHUNK_SIZE):
                chunks.put(chunk)
        chunks.put(b"")

    start_thread(read_chunks)
    with contextlib.suppress(OSError):
        while chunk := chunks.get():
            time.sleep(len(chunk) / BYTES_PER_SECOND if is_limited else 0)
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_WR)


def run_tunnel(listener, target_address):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(split_address(target_address))
        except OSError:
            client.close()
            continue
        start_thread(forward_stream, client, server, True)
        start_thread(forward_stream, server, client, False)


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False, replica_count=1)
        replica, = cluster.replicas
        listener, replica.address = socket.create_server(split_address(replica.address)), allocate_address()
        start_thread(run_tunnel, listener, replica.address)
        cluster.start_servers()
        publish_version(cluster, 1, 2000)
        cluster.write_archive([("other", "1", 2_000_000)])
        outcomes = []
        for _ in range(2):
            start_time = time.monotonic()
            result = cluster.try_publish(timeout_s=120)
            outcomes.append(f"exit {result.returncode} after {time.monotonic() - start_time:.0f} s")
            if not result.returncode:
                break
        return len(outcomes) == 1, f"publishes: {outcomes}: {format_output(result, 250)}"


run_check(check_promise)
