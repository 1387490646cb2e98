#!/usr/bin/env python3
"""A port mapping ends when the peer stops.

Trigger: the router grants a mapping for 40 s and refuses its renewal after 20 s. The peer then gets SIGTERM.
Expected: the peer requests the removal of the mapping. In the control, the router grants the renewal.
"""

from lib import IS_CONTROL

import socket
import struct
import time

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.network import PORTS
from lib.process import run_command, start_thread

PUBLIC_HOST, ROUTER_HOST = "198.51.100.1", "10.9.0.1"
EXTERNAL_PORT, LIFETIME_S = 30000, 40
MAP_TCP_OPCODE, RESPONSE_FLAG, NETWORK_FAILURE = 2, 128, 3


def serve_nat_pmp(router, requested_lifetimes):
    while True:
        request, address = router.recvfrom(100)
        _, opcode, _, internal_port, _, lifetime_s = struct.unpack("!BBHHHI", request)
        assert opcode == MAP_TCP_OPCODE
        result_code = NETWORK_FAILURE if requested_lifetimes and lifetime_s and not IS_CONTROL else 0
        requested_lifetimes.append(lifetime_s)
        router.sendto(struct.pack("!BBHIHHI", 0, RESPONSE_FLAG + opcode, result_code, 1, internal_port,
                                  EXTERNAL_PORT if lifetime_s else 0, min(lifetime_s, LIFETIME_S)), address)


def check_promise():
    # The trackers see PUBLIC_HOST, and the default route has a private source, as behind a NAT.
    run_command("sh", "-ec", f"""ip link add home type veth peer name router; ip link set router up; ip link set home up
        ip address add 10.9.0.2/24 dev home; ip route add default via {ROUTER_HOST} src 10.9.0.2
        ip address add {ROUTER_HOST}/32 dev lo; ip address add {PUBLIC_HOST}/32 dev lo""")
    router, requested_lifetimes = socket.socket(type=socket.SOCK_DGRAM), []
    router.bind((ROUTER_HOST, 5351))
    start_thread(serve_nat_pmp, router, requested_lifetimes)
    with start_cluster(host=PUBLIC_HOST) as cluster:
        peer = cluster.spawn_peer(f"--listen=0.0.0.0:{next(PORTS)}", f"--http-listen=127.0.0.1:{next(PORTS)}", "--mdns=false")
        wait_until(lambda: peer.get_status().get("mapped_port") == EXTERNAL_PORT, "port mapped", 60)
        wait_until(lambda: len(requested_lifetimes) > 1, "renewal requested", 60)
        if not IS_CONTROL:
            wait_until(lambda: not peer.get_status().get("mapped_port"), "renewal failed", 60)
        peer.stop_process()
        deadline = time.monotonic() + 10
        while 0 not in requested_lifetimes and time.monotonic() < deadline:
            time.sleep(0.05)
        return 0 in requested_lifetimes, f"the router got requests with the lifetimes {requested_lifetimes}; 0 is a removal"


run_check(check_promise)
