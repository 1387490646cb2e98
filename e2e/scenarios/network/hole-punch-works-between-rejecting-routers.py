#!/usr/bin/env python3
"""Two peers behind port-preserving NATs connect through a hole punch. Only a symmetric NAT is documented to prevent that.

Kind of fault: the two ends dial at unrelated times, which works only if one router silently drops an early SYN.
Trigger: both routers answer an unsolicited SYN with a reset, as OpenWrt's default policy for the WAN does. The reset ends
the dial and its NAT entry. The round trip between the peers is 20 ms (ROUND_TRIP_MS). The origin is stopped.
Expected: each of four requesters gets its file from the holder. In the control, the routers drop such a SYN.
"""

from lib import IS_CONTROL

import fcntl
import itertools
import os
import queue
import struct
import subprocess
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.namespace import create_namespace, run_script, spawn_peer_in_namespace
from lib.process import start_thread

SERVER_HOST, SITE_NUMBERS, LINK_DELAY_S = "198.51.100.1", itertools.count(1), float(os.environ.get("ROUND_TRIP_MS", 20)) / 4000
PATHS = [f"pool/tool{index}_1_all.deb" for index in range(4)]
TUNSETIFF, IFF_TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001


def open_tunnel(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_PACKET_INFO))
    return descriptor


def forward_with_delay(input_descriptor, output_descriptor):
    packets = queue.SimpleQueue()

    def send_packets():
        while True:
            due_time, packet = packets.get()
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(output_descriptor, packet)

    start_thread(send_packets)
    while True:
        packet = os.read(input_descriptor, 65536)
        packets.put((time.monotonic() + LINK_DELAY_S, packet))


def start_site_peer(cluster):
    number, router_id, host_id = next(SITE_NUMBERS), create_namespace(), create_namespace()
    descriptors = open_tunnel(f"site{number}"), open_tunnel("wan")
    run_script(os.getpid(), f"ip link set wan netns {router_id}; ip link set site{number} up; ip route add 203.0.{number}.2 dev site{number}")
    run_script(router_id, f"""sysctl -qw net.ipv4.ip_forward=1; ip link add inside type veth peer name lan netns {host_id}
        ip link set wan up; ip link set inside up; ip address add 203.0.{number}.2 dev wan; ip route add default dev wan
        ip address add 192.168.1.1/24 dev inside
        nft 'add table ip router; add chain ip router translate {{ type nat hook postrouting priority 100; }};
            add rule ip router translate oifname wan masquerade; add chain ip router input {{ type filter hook input priority 0; }};
            add rule ip router input iifname wan meta l4proto tcp {"drop" if IS_CONTROL else "reject with tcp reset"}'""")
    run_script(host_id, "ip link set lo up; ip link set lan up; ip address add 192.168.1.10/24 dev lan; ip route add default via 192.168.1.1")
    start_thread(forward_with_delay, *descriptors)
    start_thread(forward_with_delay, *reversed(descriptors))
    return spawn_peer_in_namespace(cluster, host_id, "--port-mapping=false")


def check_promise():
    run_script(os.getpid(), f"sysctl -qw net.ipv4.ip_forward=1; ip address add {SERVER_HOST} dev lo")
    with start_cluster(host=SERVER_HOST) as cluster:
        for path in PATHS:
            cluster.write_file(path, generate_content(path, 100_000))
        generation = cluster.publish_archive()
        holder, *requesters = peers = [start_site_peer(cluster) for _ in range(len(PATHS) + 1)]
        for peer in peers:
            peer.wait_for_generation(generation)
        holder.run_command("get", *PATHS)
        time.sleep(6)
        cluster.origin.kill_process()
        downloads = [subprocess.Popen([cluster.binary_path, "get", "--state-directory", requester.state_directory, path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                     for requester, path in zip(requesters, PATHS)]
        failure_count = sum(download.wait(timeout=150) != 0 for download in downloads)
        return failure_count == 0, f"{failure_count} of {len(PATHS)} requesters did not reach the holder at a round trip of {LINK_DELAY_S * 4000:.0f} ms"


run_check(check_promise)
