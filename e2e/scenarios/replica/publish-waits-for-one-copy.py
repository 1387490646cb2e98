#!/usr/bin/env python3
"""A publish with two replicas waits for one copy over the origin's link, and the other replica completes too.

Trigger: the origin has 16 Mbit/s, and publishes 24 MB in 60 files; with --large-file, in one. With --slow-uplinks, the replicas
send 400 kbit/s. With --slow-downlink, the first replica receives that little. With --released, both replicas run the previous release.
Expected: the origin has sent at most 1.8 copies at the acknowledgement, instead of 2.1. By default, that still holds when both replicas
are complete. The control has one replica. --slow-uplinks is a measurement and no variant, because it has no margin on a busy host.
"""
# variants: --large-file --slow-downlink --released
from lib import IS_CONTROL

import os
import re
import sys
import time

from lib.check import run_check
from lib.cluster import create_cluster
from lib.network import split_address
from lib.process import run_command
from lib.replica import list_unstored_paths, wait_for_copies

TOTAL_SIZE = 24_000_000


def shape_links(cluster):
    """Gives each server its own uplink, by its group. Class 1:1 is the origin's."""
    replica_rate = "400kbit" if "--slow-uplinks" in sys.argv else "16mbit"
    run_command("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "4")
    classes, rules = "qdisc add dev lo root handle 1: htb\n", ""
    for number, server in enumerate([cluster.origin, *cluster.replicas], 1):
        server.group_id = 4000 + number
        classes += (f"class add dev lo parent 1: classid 1:{number} htb rate {'16mbit' if number == 1 else replica_rate}\n"
                    f"qdisc add dev lo parent 1:{number} bfifo limit 200000\n")
        rules += f"meta skgid {server.group_id} meta priority set 1:{number}\n"
    if "--slow-downlink" in sys.argv and not IS_CONTROL:
        classes += "class add dev lo parent 1: classid 1:9 htb rate 400kbit\nqdisc add dev lo parent 1:9 bfifo limit 20000\n"
        rules += f"tcp dport {split_address(cluster.replicas[0].address)[1]} meta priority set 1:9\n"
    run_command("tc", "-batch", "-", input=classes)
    run_command("nft", "-f", "-", input=f"table inet links {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n")


def count_sent_copies():
    return int(re.findall(r"Sent (\d+) bytes", run_command("tc", "-s", "class", "show", "dev", "lo", "classid", "1:1"))[0]) / TOTAL_SIZE


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False, replica_count=1 if IS_CONTROL else 2)
        for replica in cluster.replicas if "--released" in sys.argv else []:
            replica.binary_path = os.environ["PKGSWARM_RELEASED_BINARY"]
        shape_links(cluster)
        cluster.start_servers()
        cluster.write_file("pool/first_1_all.deb", b"first")
        cluster.publish_once()
        wait_for_copies(cluster, 1 + len(cluster.replicas))
        file_count = 1 if "--large-file" in sys.argv else 60
        files = {(path := f"pool/file{index}_1_all.deb"): cluster.write_file(path, os.urandom(TOTAL_SIZE // file_count))
                 for index in range(file_count)}
        start_time = time.monotonic()
        cluster.publish_once(timeout_s=240)
        copies, observation = count_sent_copies(), f"acknowledged after {time.monotonic() - start_time:.1f} s"
        complete_count = sum(not list_unstored_paths(replica, files) for replica in cluster.replicas)
        observation += f" with {complete_count} complete replicas and {copies:.2f} copies sent"
        if "--slow-downlink" not in sys.argv:
            wait_for_copies(cluster, 1 + len(cluster.replicas))
            observation += f"; all complete after {time.monotonic() - start_time:.1f} s and {count_sent_copies():.2f} copies"
        if len(sys.argv) == 1:
            copies = count_sent_copies()
        return copies <= 1.8 and complete_count > 0, observation


run_check(check_promise)
