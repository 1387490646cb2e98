#!/usr/bin/env python3
"""X7: a mirror's redirect cannot lead to a narrower address scope than the mirror's.

Kind of fault: an address in 64:ff9b::/96 has no scope, instead of the scope of the IPv4 address that it contains.
Trigger: a public IPv4-only mirror, which DNS64 places in 64:ff9b::/96, redirects to this script's server on loopback.
Expected: the loopback server gets no request. In the control, the mirror has a native IPv6 address.
"""
# expected-failure: followed [1-9] of 9 redirects to loopback

from lib import IS_CONTROL

import socket

from lib.apt import Mirror
from lib.client import run_check
from lib.cluster import generate_content, run_command, start_cluster

MIRROR_ADDRESS, PATH = "2001:db8:2::1" if IS_CONTROL else "64:ff9b::c633:6407", "pool/tool_1_all.deb"


class Ipv6Mirror(Mirror):
    address_family = socket.AF_INET6


def check_promise():
    run_command("ip", "address", "add", MIRROR_ADDRESS, "dev", "lo")  # The network namespace is private.
    loopback_server = Mirror()
    mirror = Ipv6Mirror(host=MIRROR_ADDRESS, intercept=lambda handler: handler.send_content(302, b"", {"Location": loopback_server.url + handler.path}))
    with start_cluster([f"http://[{MIRROR_ADDRESS}]:{mirror.server_port}"]) as cluster:
        cluster.write_file(PATH, generate_content(PATH, 500_000))
        generation, peer = cluster.publish_archive(), cluster.start_peer()
        peer.wait_for_generation(generation)
        peer.fetch_file(PATH)
        if not mirror.requests:
            raise RuntimeError("the peer sent no request to the mirror")
        return len(loopback_server.requests) > 0, f"the peer followed {len(loopback_server.requests)} of {len(mirror.requests)} redirects to loopback"


run_check(check_promise)
