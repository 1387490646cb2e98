#!/usr/bin/env python3
"""At its connection limit, the gateway evicts only a client that neither sends nor reads.

Trigger: a client reads a package at 100 kB/s, while idle connections exceed the limit of a peer with 400 descriptors.
Expected: it gets the whole package. The control has no idle connections.
"""
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import HTTP_CLIENT, PipelinedClient

PATH, PACKAGE_SIZE, SLOW_DURATION_S = "pool/large_1_all.deb", 20_000_000, 8


def check_promise():
    with start_cluster() as cluster:
        launcher_path = cluster.directory / "run-with-limit"
        launcher_path.write_text(f'#!/bin/sh\nulimit -n 400\nexec {cluster.binary_path} "$@"\n')
        launcher_path.chmod(0o755)
        generation, peer = cluster.publish_suite([("large", "1", PACKAGE_SIZE)]), cluster.start_peer(binary_path=launcher_path)
        peer.wait_for_generation(generation)
        peer.run_command("get", PATH)
        response, byte_count = HTTP_CLIENT.open(f"{peer.url}/{PATH}", timeout=30), 0
        idle_clients = [PipelinedClient(peer.http_address, []) for _ in range(0 if IS_CONTROL else 250)]
        end_time = time.monotonic() + SLOW_DURATION_S
        try:
            while chunk := response.read(10_000):
                byte_count += len(chunk)
                if time.monotonic() < end_time:
                    time.sleep(0.1)
        except ConnectionResetError:
            pass
        return byte_count == PACKAGE_SIZE, (
            f"received bytes: expected {PACKAGE_SIZE}, actual {byte_count}, beside {len(idle_clients)} idle clients")


run_check(check_promise)
