#!/usr/bin/env python3
"""P7: a change of the network does not end a download whose own path is unchanged.

Kind of fault: any change of either default route or source address closes every connection of both address families.
Trigger: a dual-stack host downloads a 12 MB package over IPv4 from a mirror without `.pkgswarm/`, at 1 MB/s, while
the origin is stopped. Its IPv6 address alternates between preferred and deprecated every 5 s, as with conflicting
router advertisements. Stock apt keeps its connection and needs 12 s.
Expected: apt waits at most 1.25 times that plus 1 s. In the control, the IPv6 addresses do not change.
With --without-range, the mirror ignores Range, and the peer must also keep its connection: the mirror sends one copy.
"""
# variants: --without-range

from lib import IS_CONTROL

import itertools
import subprocess
import sys
import time

from lib.apt import AptRoot
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.process import run_command, start_thread

PACKAGE_SIZE, BYTES_PER_SECOND, CHANGE_INTERVAL_S, TIMEOUT_S = 12_000_000, 1_000_000, 5, 120


def alternate_source_address():
    for lifetime in itertools.cycle(("0", "forever")):
        time.sleep(CHANGE_INTERVAL_S)
        run_command("ip", "address", "change", "2001:db8:1::3/64", "dev", "host0", "nodad", "preferred_lft", lifetime)


def measure_download(root):
    start_time = time.monotonic()
    try:
        root.run_program("apt-get", "download", "tool", cwd=root.directory, check=True, timeout=TIMEOUT_S)
    except subprocess.TimeoutExpired:
        pass
    return time.monotonic() - start_time


def check_promise():
    for command in ("link add host0 type veth peer name host1", "link set host0 up", "link set host1 up",
                    "address add 192.168.77.2/24 dev host0", "address add 2001:db8:1::2/64 dev host0 nodad",
                    "address add 2001:db8:1::3/64 dev host0 nodad", "route add default via 2001:db8:1::1"):
        run_command("ip", *command.split())  # The network namespace is private.
    mirror = Mirror(bytes_per_second=BYTES_PER_SECOND, supports_range="--without-range" not in sys.argv)
    mirror.intercept = lambda handler: handler.archive_path.startswith(".pkgswarm/") and handler.send_content(404, b"")
    with start_cluster([mirror.url]) as cluster:
        mirror.directory, peer = cluster.archive_directory, cluster.spawn_peer()
        write_suite(cluster.archive_directory, [("tool", "1", PACKAGE_SIZE)])
        peer.wait_for_generation(cluster.publish_archive())
        stock_root, swarm_root = (AptRoot(cluster.directory / name, f"deb [trusted=yes] {mirror.url} stable main\n") for name in ("stock", "swarm"))
        swarm_root.enable_gateway(peer, mirror.url, check=True)
        for root in (stock_root, swarm_root):
            root.run_program("apt-get", "update", "--error-on=any", check=True)
        cluster.origin.kill_process()
        if not IS_CONTROL:
            start_thread(alternate_source_address)
        stock_duration_s, earlier_bytes = measure_download(stock_root), mirror.sent_bytes
        swarm_duration_s = measure_download(swarm_root)
        copy_count = (mirror.sent_bytes - earlier_bytes) / PACKAGE_SIZE
        return swarm_duration_s <= 1.25 * stock_duration_s + 1 and (mirror.supports_range or copy_count < 1.05), (
            f"{swarm_duration_s:.0f} s with pkgswarm (timeout {TIMEOUT_S} s) and {stock_duration_s:.0f} s without; "
            f"the mirror sent {copy_count:.1f} copies")


run_check(check_promise)
