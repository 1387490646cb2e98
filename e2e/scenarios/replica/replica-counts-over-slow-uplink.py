#!/usr/bin/env python3
"""A publish that needs a complete replica waits while that replica's transfer advances.

Trigger: the only replica has all 25,000 files. Its rate to the origin falls to 16 kB/s, without packet loss, which is the share
of one connection on an uplink of 20 Mbit/s beside 150 downloads. The origin restarts.
Expected: the next publish is acknowledged, however long that takes. The control keeps the fast link.
"""
# slow
from lib import IS_CONTROL

import re
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.network import limit_source_port_rate
from lib.process import format_output, run_command

FILE_COUNT = 25000


def check_promise():
    run_command("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1")
    # Small send buffers keep the queue short, so that no packet is dropped and no heartbeat is late.
    run_command("sysctl", "-w", "net.ipv4.tcp_wmem=4096 16384 32768")
    with start_cluster(replica_count=1) as cluster:
        for index in range(FILE_COUNT):
            cluster.write_file(f"pool/file{index}_1_all.deb", str(index).encode())
        cluster.replicas[0].wait_for_status("generation", cluster.publish_once()["generation"], 300)
        cluster.origin.stop_process()
        if not IS_CONTROL:
            limit_source_port_rate(cluster.replicas[0].address, "128kbit")
        cluster.origin.start_process()
        cluster.write_file("pool/new_1_all.deb", b"new")
        start_time, result = time.monotonic(), cluster.try_publish(timeout_s=300)
        traffic = re.findall(r"Sent \d+ bytes|dropped \d+", run_command("tc", "-s", "class", "show", "dev", "lo"))
        return result.returncode == 0, f"publish after {time.monotonic() - start_time:.0f} s: {format_output(result, 260)}; {traffic}"


run_check(check_promise)
