#!/usr/bin/env python3
"""A peer opens its port with PCP, again after the router's restart, and closes it when it stops.

Trigger: the router runs miniupnpd and drops NAT-PMP. The swarm uses IPv6, and the host also has a temporary address.
miniupnpd restarts without its rules, and the peer then gets a new tracker connection.
Expected: the peer is reachable before and after the restart, and leaves no rule. The control has no restart.
With --ipv4, the swarm uses IPv4, and the router is a NAT.
"""
# variants: --ipv4

from lib import IS_CONTROL

import os
import subprocess
import sys

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.namespace import create_namespace, run_script, spawn_peer_in_namespace

USES_IPV4, TIMEOUT_S = "--ipv4" in sys.argv, 40
FORWARDING_SCRIPT = "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0"
FIREWALL_SCRIPT = """nft 'flush ruleset; table inet filter {
    chain miniupnpd {}; chain prerouting_miniupnpd {}; chain postrouting_miniupnpd {}
    chain input { type filter hook input priority 0; udp dport 5351 @th,64,8 0 drop; }
    chain forward { type filter hook forward priority 0; jump miniupnpd; iifname wan ct state new reject; }
    chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
    chain postrouting { type nat hook postrouting priority 100; oifname wan meta nfproto ipv4 masquerade; }
}'"""


def start_port_mapper(router_id, directory):
    run_script(router_id, FIREWALL_SCRIPT)
    # miniupnpd refuses a reserved external address, so it is told another one, which no packet uses.
    (directory / "miniupnpd.conf").write_text("ext_ifname=wan\nlistening_ip=inside\next_ip=198.20.0.1\nenable_upnp=no\nenable_natpmp=yes\n")
    with open(directory / "miniupnpd.log", "a") as log_file:
        return subprocess.Popen(["nsenter", f"--target={router_id}", "--net", "miniupnpd", "-d", "-f", directory / "miniupnpd.conf",
                                 "-P", directory / "miniupnpd.pid"], stderr=log_file)


def check_promise():
    router_id, host_id = create_namespace(FORWARDING_SCRIPT), create_namespace("sysctl -qw net.ipv6.conf.default.accept_dad=0")
    run_script(os.getpid(), f"""{FORWARDING_SCRIPT}; ip address add 198.51.100.1 dev lo; ip address add 2001:db8::1 dev lo
        ip link add site type veth peer name wan netns {router_id}; ip link set site up; ip address add 203.0.113.1/30 dev site
        ip address add 2001:db8:1::1/64 dev site; ip route add 2001:db8:2::/64 via 2001:db8:1::2""")
    run_script(router_id, f"""ip link add inside type veth peer name lan netns {host_id}; ip link set wan up; ip link set inside up
        ip address add 203.0.113.2/30 dev wan; ip route add default via 203.0.113.1; ip address add 192.168.1.1/24 dev inside
        ip address add 2001:db8:1::2/64 dev wan; ip route add default via 2001:db8:1::1
        ip address add fe80::1/64 dev inside; ip address add 2001:db8:2::1/64 dev inside""")
    run_script(host_id, "ip link set lan up; " + (
        "ip address add 192.168.1.10/24 dev lan; ip route add default via 192.168.1.1" if USES_IPV4 else
        """sysctl -qw net.ipv6.conf.lan.use_tempaddr=2; ip route add default via fe80::1 dev lan
        ip address add 2001:db8:2::10/64 dev lan mngtmpaddr valid_lft 86400 preferred_lft 14400"""))

    def has_rule():
        return "9978" in run_script(router_id, "nft list ruleset")

    with start_cluster(host="198.51.100.1" if USES_IPV4 else "[2001:db8::1]") as cluster:
        port_mapper = start_port_mapper(router_id, cluster.directory)
        peer = spawn_peer_in_namespace(cluster, host_id)
        try:
            wait_until(lambda: peer.get_status()["reachable"], "peer is reachable", TIMEOUT_S)
            if not IS_CONTROL:
                port_mapper.kill()
                port_mapper.wait()
                run_script(router_id, FIREWALL_SCRIPT)
                run_script(os.getpid(), "ss --kill --tcp dport = 9978")
                wait_until(lambda: not peer.get_status()["reachable"], "peer is unreachable", TIMEOUT_S)
                start_port_mapper(router_id, cluster.directory)
                wait_until(lambda: peer.get_status()["reachable"], "peer is reachable after the restart", TIMEOUT_S)
        except TimeoutError as error:
            return False, str(error)
        had_rule = has_rule()
        peer.stop_process()
        return had_rule and not has_rule(), f"the router has a rule before the stop: {had_rule}; after it: {has_rule()}"


run_check(check_promise)
