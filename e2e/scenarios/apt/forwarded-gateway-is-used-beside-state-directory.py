#!/usr/bin/env python3
"""A container behind a port forwarder uses its host's peer (security.md, "The gateway's key"; APT4).

The container sees the state directory, and reaches the gateway through a forwarder on loopback, such as a proxy device of LXD.
Trigger: `apt enable --gateway` names the forwarder. The peer has a later release than the mirror.
Expected: apt gets that release, as it does with the previous program (--released). The control names the gateway itself.
"""
from lib import IS_CONTROL

import contextlib
import os
import socket
import sys

from lib.check import run_check
from lib.network import split_address
from lib.process import start_thread
from lib.site import RELEASES, start_site


def copy_stream(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def forward_connections(listener, address):
    while True:
        client, server = listener.accept()[0], socket.create_connection(split_address(address))
        for pair in (client, server), (server, client):
            start_thread(lambda pair=pair: copy_stream(*pair))


def check_promise():
    with start_site(binary_path=os.environ["PKGSWARM_RELEASED_BINARY"] if "--released" in sys.argv else None) as site:
        site.publish_suite([("hello", "1", 1000)])
        peer, listener = site.start_peer(), socket.create_server(("127.0.0.1", 9977))
        start_thread(lambda: forward_connections(listener, peer.http_address))
        machines = [site.create_machine(release).enable_peer(peer) for release in RELEASES]
        peer.wait_for_generation(site.publish_suite([("hello", "2", 1000)], synchronizes_mirror=False))
        for machine in machines:
            machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address if IS_CONTROL else '127.0.0.1:9977'} && apt-get update")
        results = {machine.release: machine.get_candidate("hello") for machine in machines}
        return set(results.values()) == {"2"}, f"candidate: expected 2, actual {results}"


run_check(check_promise)
