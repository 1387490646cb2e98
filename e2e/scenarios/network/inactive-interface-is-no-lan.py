#!/usr/bin/env python3
"""NET4: with `sharing = "lan"`, a peer uploads only within its local networks.

Trigger: the peer's host has an interface that is down, with the address 10.2.0.9/24. Another host, 10.2.0.2, is behind a router,
and dials the peer because it names it as its site cache.
Expected: the peer uploads nothing to that host. The control has no such interface.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.namespace import create_namespace, run_script, spawn_peer_in_namespace
from lib.process import run_command

import subprocess

PATH = "pool/hello_1_all.deb"


def create_host(subnet):
    process_id = create_namespace()
    run_command("sh", "-ec", f"ip link add wan{subnet} type veth peer name eth0 netns {process_id}; "
                             f"ip address add 10.{subnet}.0.1/24 dev wan{subnet}; ip link set wan{subnet} up")
    run_script(process_id, f"ip address add 10.{subnet}.0.2/24 dev eth0; ip link set eth0 up; ip route add default via 10.{subnet}.0.1")
    return process_id


def check_promise():
    run_command("sh", "-ec", "ip address add 10.9.0.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")
    holder_host, remote_host = create_host(1), create_host(2)
    if not IS_CONTROL:
        run_script(holder_host, "ip link add unused0 type veth peer name unused1; ip address add 10.2.0.9/24 dev unused0")
    with start_cluster(host="10.9.0.1") as cluster:
        generation = cluster.publish_suite([("hello", "1", 2_000_000)])
        holder = spawn_peer_in_namespace(cluster, holder_host, "--sharing", "lan")
        downloader = spawn_peer_in_namespace(cluster, remote_host, "--site=other", "--site-network=10.0.0.0/8", "--site-cache=10.1.0.2:9978")
        for peer in holder, downloader:
            peer.wait_for_generation(generation)
        holder.run_command("get", PATH)
        cluster.origin.kill_process()
        try:
            downloader.try_command("get", PATH, timeout_s=20)
        except subprocess.TimeoutExpired:
            pass
        uploaded_bytes = holder.get_status()["bytes_uploaded"]
        return uploaded_bytes == 0, f"bytes_uploaded: expected 0, actual {uploaded_bytes}"


run_check(check_promise)
