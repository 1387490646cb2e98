#!/usr/bin/env python3
"""docs/guides/networks.md#lan: peers take a file from the LAN if a neighbor has it.

Trigger: the machines have sharing = "lan", as in the example of docs/guides/fleet.md, and share a subnet with the trackers.
Two of them store 40 packages of 500 kB. A third, which has sessions with both, downloads those with apt beside an idle mirror.
Expected: the mirror sends under 10% of the packages. The control has sharing = "internet".
With --slow-mirror the mirror has 100 Mbit/s. With --site the machines also have a site name.
A slow LAN rightly leads to the mirror, so another machine repeats an attempt during which the host stalled.
"""
# variants: --slow-mirror --site
# needs-idle-host
from lib import IS_CONTROL

import itertools
import sys

from lib.apt import AptRoot
from lib.archive import SignedArchive, SigningKey
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.namespace import run_script
from lib.process import run_command
from lib.stalls import StallMonitor, repeat_after_stall
from lib.subnet import SERVER_HOST, create_subnet, start_machine

PACKAGE_SIZE = 500_000
NAMES = [f"tool{index}" for index in range(40)]
PEER_FLAGS = ["--sharing", "internet" if IS_CONTROL else "lan", *(["--site", "office"] if "--site" in sys.argv else [])]


def install_packages(cluster, mirror, key, generation, host_number):
    process_id, peer = start_machine(cluster, host_number, generation, *PEER_FLAGS)
    apt = AptRoot(cluster.directory / f"apt{host_number}", f"deb [signed-by={key.keyring_path}] {mirror.url} stable main\n")
    run_command(cluster.binary_path, "apt", "enable", "--apt-root", apt.directory, "--archive-url", mirror.url, "--state-directory", peer.state_directory)
    apt_get = f"APT_CONFIG={apt.directory}/apt.conf apt-get"
    run_script(process_id, f"{apt_get} update --error-on=any")
    wait_until(lambda: peer.get_status()["lan_neighbor_count"] >= 2, "sessions with both holders")
    mirror.sent_bytes, mirror.bytes_per_second = 0, 12_500_000 if "--slow-mirror" in sys.argv else None
    with StallMonitor() as monitor:
        run_script(process_id, f"{apt_get} --download-only --yes install {' '.join(NAMES)}")
    mirror_percent = round(100 * mirror.sent_bytes / (len(NAMES) * PACKAGE_SIZE))
    reasons = {reason: byte_count for reason, byte_count in peer.get_status()["server_bytes_by_reason"].items() if byte_count}
    return mirror_percent < 10, f"percent of the packages from the mirror: expected under 10, actual {mirror_percent}; reasons {reasons}", monitor.has_stalled


def check_promise():
    create_subnet()
    mirror = Mirror(host=SERVER_HOST)
    with start_cluster([mirror.url], host=SERVER_HOST) as cluster:
        key = SigningKey(cluster.directory)
        SignedArchive(cluster.archive_directory, key).write_suite([(name, "1", PACKAGE_SIZE) for name in NAMES])
        mirror.directory, generation = cluster.archive_directory, cluster.publish_archive()
        for host_number in 10, 11:
            start_machine(cluster, host_number, generation, *PEER_FLAGS)[1].run_command("get", *(f"pool/main/{name}_1_amd64.deb" for name in NAMES))
        host_numbers = itertools.count(12)
        return repeat_after_stall(lambda: install_packages(cluster, mirror, key, generation, next(host_numbers)))


run_check(check_promise)
