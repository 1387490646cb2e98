#!/usr/bin/env python3
"""Two dual-stack peers use IPv6 if the target is reachable over IPv6 and not over IPv4.

Kind of fault: the peer announces only the first global IPv6 address that the kernel lists, whatever its flags or interface.
Trigger: both peers are behind symmetric IPv4 NATs. The holder's router admits its stable IPv6 address. The holder also has
(1) a temporary address, as with the privacy extensions, (2) a deprecated address of an earlier prefix, or (3) an address
on an interface without a carrier. The origin is stopped.
Expected: the other peer gets the holder's package each time. In the control, the holder has only its stable address.
"""

from lib import IS_CONTROL

import itertools
import os
import subprocess
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.namespace import create_namespace, run_script, spawn_peer_in_namespace

SERVER_HOST, SITE_NUMBERS = "198.51.100.1", itertools.count(1)
EXTRA_ADDRESS_SCRIPTS = {"none": "true"} if IS_CONTROL else {
    "temporary": "sysctl -qw net.ipv6.conf.lan.use_tempaddr=2; ip address change {address}/64 dev lan mngtmpaddr valid_lft 86400 preferred_lft 14400",
    "deprecated": "ip address add 2001:db8:ffff::10/64 dev lan preferred_lft 0",
    "no carrier": "ip link set unplugged up; ip address add 2001:db8:ffff::10/64 dev unplugged",
}
FORWARDING_SCRIPT = "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0"


def start_site_peer(cluster, extra_address_script, is_admitted):
    """Starts a peer behind its own router, whose IPv6 firewall admits the peer's stable address if is_admitted is set."""
    number, router_id, host_id = next(SITE_NUMBERS), create_namespace(FORWARDING_SCRIPT), create_namespace(FORWARDING_SCRIPT)
    address = f"2001:db8:{number}:1::10"
    run_script(os.getpid(), f"""ip link add site{number} type veth peer name wan netns {router_id}; ip link set site{number} up
        ip address add 203.0.113.{4 * number + 1}/30 dev site{number}; ip address add 2001:db8:{number}::1/64 dev site{number}
        ip route add 2001:db8:{number}:1::/64 via 2001:db8:{number}::2""")
    run_script(host_id, "ip link add unplugged type veth peer name cable")
    run_script(router_id, f"""ip link add inside type veth peer name lan netns {host_id} index 100; ip link set wan up; ip link set inside up
        ip address add 203.0.113.{4 * number + 2}/30 dev wan; ip route add default via 203.0.113.{4 * number + 1}
        ip address add 2001:db8:{number}::2/64 dev wan; ip route add default via 2001:db8:{number}::1
        ip address add 192.168.1.1/24 dev inside; ip address add 2001:db8:{number}:1::1/64 dev inside
        nft 'add table inet site; add chain inet site translate {{ type nat hook postrouting priority 100; }};
            add rule inet site translate meta nfproto ipv4 oifname wan masquerade fully-random;
            add chain inet site forward {{ type filter hook forward priority 0; }};
            add rule inet site forward ip6 daddr {address} tcp dport 9978 {"accept" if is_admitted else "continue"};
            add rule inet site forward iifname wan ct state new drop'""")
    run_script(host_id, f"""ip link set lan up; ip address add 192.168.1.10/24 dev lan; ip route add default via 192.168.1.1
        ip address add {address}/64 dev lan; ip route add default via 2001:db8:{number}:1::1
        {extra_address_script.format(address=address)}""")
    return spawn_peer_in_namespace(cluster, host_id)


def check_promise():
    run_script(os.getpid(), f"{FORWARDING_SCRIPT}; ip address add {SERVER_HOST} dev lo; ip address add 2001:db8::1 dev lo")
    with start_cluster(host=SERVER_HOST) as cluster:
        paths = {name: f"pool/tool{index}_1_all.deb" for index, name in enumerate(EXTRA_ADDRESS_SCRIPTS)}
        for path in paths.values():
            cluster.write_file(path, generate_content(path, 500_000))
        generation, requester = cluster.publish_archive(), start_site_peer(cluster, "true", is_admitted=False)
        requester.wait_for_generation(generation)
        for name, script in EXTRA_ADDRESS_SCRIPTS.items():
            holder = start_site_peer(cluster, script, is_admitted=True)
            holder.wait_for_generation(generation)
            holder.run_command("get", paths[name])
        time.sleep(20)  # A tracker repeats a reachability test that has timed out within 16 s.
        cluster.origin.kill_process()
        downloads = {name: subprocess.Popen([cluster.binary_path, "get", "--state-directory", requester.state_directory, path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                     for name, path in paths.items()}
        failed_names = [name for name, download in downloads.items() if download.wait(timeout=150)]
        return not failed_names, f"{len(failed_names)} of {len(paths)} holders are not reached over IPv6: {failed_names}"


run_check(check_promise)
