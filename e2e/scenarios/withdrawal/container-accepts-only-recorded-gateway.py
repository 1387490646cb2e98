#!/usr/bin/env python3
"""A container takes its hold only from the peer that it has recorded, until `apt enable` runs again (HW13).

The container cannot see the state directory, and the gateway's address is not a loopback one. The peer is on hold.
Trigger: another peer of the swarm, which is not on hold, takes over the port.
With --forwarded, the container reaches the port through a forwarder. With --upgraded-peer, `apt enable` runs beside a peer of the
previous release, which is then upgraded.
Expected: the update names the command to run, and keeps the held version. After that command, it gets the later one from the new peer.
In the control the recorded peer restarts, so the update prints no such line.
"""
# variants: --forwarded --upgraded-peer
from lib import IS_CONTROL

import os
import socket
import sys

from lib.check import run_check, wait_until
from lib.network import PORTS
from lib.process import run_command, start_thread
from lib.site import start_site

HOST, WARNING = "172.17.0.1", "if it is a new peer, run 'pkgswarm apt enable'"


def copy_stream(source, destination):
    with source:
        try:
            while data := source.recv(65536):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def forward_connections(listener, port):
    while True:
        client, server = listener.accept()[0], socket.create_connection((HOST, port))
        start_thread(copy_stream, client.dup(), server.dup())
        start_thread(copy_stream, server, client)


def check_promise():
    run_command("ip", "address", "add", f"{HOST}/32", "dev", "lo")
    with start_site() as site:
        cluster, port = site.cluster, next(PORTS)
        site.publish_suite([("hello", "1", 1000)])
        arguments = ("--http-listen", f"0.0.0.0:{port}", "--http-allow", f"{HOST}/32")
        is_upgraded = "--upgraded-peer" in sys.argv[1:]
        peer = cluster.start_peer(*arguments, binary_path=os.environ["PKGSWARM_RELEASED_BINARY"] if is_upgraded else None)
        wait_until(lambda: peer.get_status()["generation"], "the peer has a generation", 30)
        gateway_port = port
        if "--forwarded" in sys.argv[1:]:
            listener = socket.create_server((HOST, 0))
            gateway_port = listener.getsockname()[1]
            start_thread(forward_connections, listener, port)
        machine = site.create_machine("trixie")
        machine.require_success(f"pkgswarm apt enable --gateway {HOST}:{gateway_port} --archive-url {site.mirror.url} && apt-get update")
        if is_upgraded:
            cluster.upgrade_nodes()
        peer.run_command("hold")
        assert WARNING not in machine.require_success("apt-get update --error-on=any")
        peer.stop_process()
        generation = site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False)
        if IS_CONTROL:
            peer.start_process()
        else:
            cluster.start_peer(*arguments).wait_for_generation(generation)
        actual = [WARNING in machine.run_script("apt-get update").output, machine.get_candidate("hello")]
        machine.require_success("pkgswarm apt enable && apt-get update --error-on=any")
        actual.append(machine.get_candidate("hello"))
        expected = [False, "1", "1"] if IS_CONTROL else [True, "1", "2"]
        return actual == expected, f"warning, candidate, candidate after `apt enable`: expected {expected}, actual {actual}"


run_check(check_promise)
