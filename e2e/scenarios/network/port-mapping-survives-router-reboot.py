#!/usr/bin/env python3
"""After an outage the peer is reachable again, and `status` shows a mapped port only if there is one.

Kind of fault: only a timer of 10 minutes or a change of the host's own route renews a mapping. The peer ignores the
end of an outage, a failed reachability test and NAT-PMP's restart announcements (RFC 6886, sections 3.2.1 and 3.7).
Trigger: the router, behind a switch, restarts. It drops packets for 12 s, forgets its mappings, and multicasts its new epoch.
Expected: the peer is reachable within 45 s. In the control, the router keeps its mappings.
With --silent, the router announces nothing.
"""
# variants: --silent

from lib import IS_CONTROL

import contextlib
import ctypes
import os
import socket
import struct
import subprocess
import sys
import time

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.namespace import create_namespace, run_script, spawn_peer_in_namespace
from lib.process import start_thread

SERVER_HOST, PUBLIC_ADDRESS, GATEWAY_ADDRESS = "198.51.100.1", "203.0.113.2", "192.168.1.1"


class NatPmpServer:
    def __init__(self, router_id):
        self.router_id, self.start_time, self.request_count = router_id, time.monotonic() - 5000, 0
        start_thread(self.answer_requests)

    def answer_requests(self):
        if ctypes.CDLL(None).setns(os.open(f"/proc/{self.router_id}/ns/net", os.O_RDONLY), 0):
            raise OSError("setns failed")
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((GATEWAY_ADDRESS, 5351))
        while True:
            request, source = self.socket.recvfrom(100)
            if request[:2] == b"\0\2":
                internal_port, external_port, lifetime_s = struct.unpack(">HHI", request[4:12])
                self.request_count += 1
                if lifetime_s:
                    run_script(self.router_id, f"nft add rule ip router mappings iifname wan tcp dport {external_port} dnat to {source[0]}:{internal_port}")
                self.socket.sendto(struct.pack(">BBHIHHI", 0, 130, 0, self.get_epoch(), internal_port, external_port, lifetime_s), source)

    def get_epoch(self):
        return int(time.monotonic() - self.start_time)

    def announce_address(self):
        for index in range(8):
            self.socket.sendto(struct.pack(">BBHI", 0, 128, 0, self.get_epoch()) + socket.inet_aton(PUBLIC_ADDRESS), ("224.0.0.1", 5350))
            time.sleep(0.25 * 2**index)


def check_promise():
    router_id, host_id = create_namespace(), create_namespace()
    run_script(os.getpid(), f"""ip address add {SERVER_HOST} dev lo; ip link add site type veth peer name wan netns {router_id}
        ip link set site up; ip address add 203.0.113.1/30 dev site""")
    run_script(router_id, f"""sysctl -qw net.ipv4.ip_forward=1; ip link add inside type veth peer name lan netns {host_id}
        ip link set wan up; ip link set inside up; ip address add {PUBLIC_ADDRESS}/30 dev wan; ip route add default via 203.0.113.1
        ip address add {GATEWAY_ADDRESS}/24 dev inside
        nft 'add table ip router; add chain ip router translate {{ type nat hook postrouting priority 100; }};
            add rule ip router translate oifname wan masquerade; add chain ip router mappings {{ type nat hook prerouting priority -100; }};
            add chain ip router outage {{ type filter hook forward priority 0; }}'""")
    run_script(host_id, f"ip link set lo up; ip link set lan up; ip address add 192.168.1.10/24 dev lan; ip route add default via {GATEWAY_ADDRESS}")
    server = NatPmpServer(router_id)
    with start_cluster(host=SERVER_HOST) as cluster:
        cluster.write_file("pool/tool_1_all.deb", b"1")
        generation, peer = cluster.publish_archive(), spawn_peer_in_namespace(cluster, host_id)
        peer.wait_for_generation(generation)
        wait_until(lambda: peer.get_status()["reachable"], "peer is reachable", 40)

        run_script(router_id, "nft add rule ip router outage drop")
        subprocess.Popen([cluster.binary_path, "get", "--state-directory", peer.state_directory, "pool/tool_1_all.deb"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(12)
        wait_until(lambda: not peer.get_status()["tracker_connected"], "peer has noticed the outage", 70)
        if not IS_CONTROL:
            run_script(router_id, "nft flush chain ip router mappings")
            server.start_time = time.monotonic()
        earlier_request_count = server.request_count
        run_script(router_id, "nft flush chain ip router outage")
        if "--silent" not in sys.argv:
            start_thread(server.announce_address)
        wait_until(lambda: peer.get_status()["tracker_connected"], "peer has a tracker", 30)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: time.sleep(0.5) or peer.get_status()["reachable"], "peer is reachable", 45)
        status = peer.get_status()
        return status["reachable"], (f"{server.request_count - earlier_request_count} mapping requests after the restart; "
                                         f"mapped_port={status.get('mapped_port')}, reachable={status['reachable']}")


run_check(check_promise)
