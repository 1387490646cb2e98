#!/usr/bin/env python3
"""P7: a slow holder does not delay a package that apt's idle mirror and the origin have.

Trigger: after `apt update`, a publish replaces a 1.6 MB package. The mirror has not synchronized yet, and sends 8 Mbit/s.
The only holder of the earlier version has `--max-upload-rate 50kB/s`.
Expected: apt downloads that version within 8 s; the mirror alone needs under 2 s.
The control omits the second publish.
"""

from lib import IS_CONTROL

import shutil
import time

from lib.apt import AptRoot
from lib.archive import write_suite
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.network import limit_source_port_rate

PACKAGE_PATH, PACKAGE_SIZE, MAX_DURATION_S = "pool/hello_1_all.deb", 1_600_000, 8


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1", PACKAGE_SIZE)])
        generation = cluster.publish_archive()
        mirror.directory = shutil.copytree(cluster.archive_directory, cluster.directory / "mirror")
        holder, peer = cluster.spawn_peer("--max-upload-rate", "50kB/s"), cluster.spawn_peer()
        for node in (holder, peer):
            node.wait_for_generation(generation)
            wait_until(lambda: node.get_status()["reachable"], "tracker has probed the peer")
        holder.run_command("get", PACKAGE_PATH)
        apt_root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {mirror.url} stable main\n", 'Acquire::Languages "none";\n')
        apt_root.enable_gateway(peer, mirror.url, check=True)
        apt_root.update_lists().check_returncode()
        if not IS_CONTROL:
            (cluster.archive_directory / PACKAGE_PATH).unlink()
            write_suite(cluster.archive_directory, [("hello", "2", PACKAGE_SIZE)])
            peer.wait_for_generation(cluster.publish_archive())
        limit_source_port_rate(mirror.url, "8mbit")
        start_time = time.monotonic()
        result = apt_root.run_program("apt-get", "--download-only", "--yes", "install", "hello", timeout=120)
        duration_s = time.monotonic() - start_time
        return (result.returncode == 0 and duration_s < MAX_DURATION_S,
                f"apt exited {result.returncode} after {duration_s:.1f} s; the slow holder sent {peer.get_status()['bytes_from_peers']} bytes")


run_check(check_promise)
