#!/usr/bin/env python3
"""P7: with an idle mirror, apt waits at most 1.25 times as long as with that mirror alone, plus 1 s.

Kind of fault: the peer dials the addresses of one family in series and remembers no failure. apt dials the next after 250 ms.
Trigger: the mirror's name has two IPv4 addresses. The first drops packets, and the second works.
Expected: the download meets that bound, and the mirror supplies most bytes. In the control, both addresses work.
"""

from lib import IS_CONTROL

import tempfile
import time

from lib.apt import AptRoot
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.process import run_command

FIRST_ADDRESS, SECOND_ADDRESS = "198.51.100.1", "198.51.100.2"
PACKAGES = [(f"tool{index}", "1", 500_000) for index in range(30)]


def measure_download(root):
    root.run_program("apt-get", "update", "--error-on=any", check=True)
    start_time = time.monotonic()
    root.run_program("apt-get", "download", *(name for name, _, _ in PACKAGES), cwd=root.directory, check=True)
    return time.monotonic() - start_time


def check_promise():
    with tempfile.NamedTemporaryFile("w") as hosts_file:
        print(f"127.0.0.1 localhost\n{FIRST_ADDRESS} mirror.example.org\n{SECOND_ADDRESS} mirror.example.org", file=hosts_file, flush=True)
        run_command("mount", "--bind", hosts_file.name, "/etc/hosts")  # The mount and network namespaces are private.
        for address in (FIRST_ADDRESS, SECOND_ADDRESS):
            run_command("ip", "address", "add", address, "dev", "lo")
        if not IS_CONTROL:
            run_command("nft", "add table ip test; add chain ip test input { type filter hook input priority 0; }; "
                               f"add rule ip test input ip daddr {FIRST_ADDRESS} drop")
        mirror = Mirror(host="0.0.0.0")
        mirror_url = f"http://mirror.example.org:{mirror.server_port}"
        with start_cluster([mirror_url]) as cluster:
            mirror.directory, peer = cluster.archive_directory, cluster.spawn_peer()
            write_suite(cluster.archive_directory, PACKAGES)
            peer.wait_for_generation(cluster.publish_archive())
            time.sleep(6)  # The peer's first query has ended, and the trackers grant leases.
            stock_root, swarm_root = (AptRoot(cluster.directory / name, f"deb [trusted=yes] {mirror_url} stable main\n") for name in ("stock", "swarm"))
            swarm_root.enable_gateway(peer, mirror_url, check=True)
            stock_duration_s, swarm_duration_s = measure_download(stock_root), measure_download(swarm_root)
            status = peer.get_status()
            return swarm_duration_s <= 1.25 * stock_duration_s + 1 and status["bytes_from_origin"] <= status["bytes_from_mirrors"], (
                f"{swarm_duration_s:.1f} s with pkgswarm and {stock_duration_s:.1f} s without; "
                f"{status['bytes_from_origin']} bytes from the origin and {status['bytes_from_mirrors']} from the mirror")


run_check(check_promise)
