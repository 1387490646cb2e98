#!/usr/bin/env python3
"""docs/guides/networks.md#lan: while no tracker answers, peers on one link find each other with mDNS.

Kind of fault: mDNS uses only the first address of an interface, and ignores packets from the link's other subnets.
Trigger: the link has a global and a unique local IPv6 prefix, and both hosts have an address in each. The holder (1) got
them in the other order, or (2) also has IPv4. The trackers and the origin are stopped.
Expected: the requester gets the holder's file. In the control, both hosts have the same order and no IPv4 on the link.
"""

from lib import IS_CONTROL

import os
import subprocess
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.namespace import create_namespace, run_script, spawn_peer_in_namespace
from lib.process import run_command

SERVER_HOST, PATH = "198.51.100.1", "pool/tool_1_all.deb"
REQUESTER_ADDRESSES = ("fd00:1::11/64", "2001:db8:1::11/64")
HOLDER_ADDRESSES = {"same order": ("fd00:1::10/64", "2001:db8:1::10/64")} if IS_CONTROL else {
    "other order": ("2001:db8:1::10/64", "fd00:1::10/64"), "dual-stack": ("fd00:1::10/64", "2001:db8:1::10/64", "192.168.1.10/24")}


def create_host(number):
    """Returns the process ID of a namespace whose own link reaches only the servers."""
    process_id = create_namespace()
    run_script(os.getpid(), f"""ip link add site{number} type veth peer name uplink netns {process_id}; ip link set site{number} up
        ip address add 192.0.2.{4 * number + 1}/30 dev site{number}""")
    run_script(process_id, f"""sysctl -qw net.ipv6.conf.default.accept_dad=0; ip link set lo up; ip link set uplink up
        ip address add 192.0.2.{4 * number + 2}/30 dev uplink; ip route add {SERVER_HOST} via 192.0.2.{4 * number + 1}""")
    return process_id


def start_peer(cluster, process_id, generation):
    peer = spawn_peer_in_namespace(cluster, process_id)
    peer.wait_for_generation(generation)
    return peer


def check_promise():
    run_script(os.getpid(), f"sysctl -qw net.ipv4.ip_forward=0; ip address add {SERVER_HOST} dev lo")
    with start_cluster(host=SERVER_HOST) as cluster:
        cluster.write_file(PATH, generate_content(PATH, 500_000))
        generation, requester_ids = cluster.publish_archive(), {}
        for index, (name, holder_addresses) in enumerate(HOLDER_ADDRESSES.items()):
            holder_id, requester_ids[name] = create_host(2 * index), create_host(2 * index + 1)
            run_command("ip", "link", "add", "lan", "netns", holder_id, "type", "veth", "peer", "name", "lan", "netns", requester_ids[name])
            for process_id, addresses in ((holder_id, holder_addresses), (requester_ids[name], REQUESTER_ADDRESSES)):
                run_script(process_id, "ip link set lan up" + "".join(f"; ip address add {address} dev lan" for address in addresses))
            start_peer(cluster, holder_id, generation).run_command("get", PATH)
        for tracker in cluster.trackers:
            tracker.kill_process()
        time.sleep(2)
        requesters = {name: start_peer(cluster, process_id, generation) for name, process_id in requester_ids.items()}
        time.sleep(3)
        cluster.origin.kill_process()
        downloads = {name: subprocess.Popen([cluster.binary_path, "get", "--state-directory", requester.state_directory, PATH], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                     for name, requester in requesters.items()}
        failed_names = [name for name, download in downloads.items() if download.wait(timeout=150)]
        return not failed_names, f"{len(failed_names)} of {len(downloads)} holders are not found: {failed_names}"


run_check(check_promise)
