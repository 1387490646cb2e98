#!/usr/bin/env python3
"""The requests of a waiting client never queue behind the peer's queries for pending deltas.

Trigger: a publish replaces 2,000 installed packages of 30 kB, and apt upgrades with default settings while their deltas are
pending. The mirror is synchronized and sends 100 Mbit/s.
Expected: in the median sample, the trackers have under 16 kB of unread input. The control's peer has `--deltas off`.

With --speed-floor, on an idle host, apt must also meet P7: 1.25 times the wait with the mirror alone, plus 1 s.
"""
# slow
from lib import IS_CONTROL

import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.apt import create_apt_root, download_upgrade
from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.delta import pause_workers
from lib.mirror import Mirror
from lib.package import build_package_in_process, build_versions, install_packages, write_archive
from lib.process import run_command

PACKAGE_COUNT, SIZE, CHANGED_SIZE = 2000, 30_000, 500
MAX_UNREAD_BYTES, SAMPLE_INTERVAL_S = 16_000, 0.25


def measure_upgrade(apt):
    assert apt.update_lists().returncode == 0
    result, duration_s = download_upgrade(apt)
    assert result.returncode == 0, result.stdout[-300:]
    assert len(list(apt.directory.glob("var/cache/apt/archives/*.deb"))) == PACKAGE_COUNT
    return duration_s


def count_unread_bytes(trackers):
    lines = [line for tracker in trackers for line in run_command("ss", "-Htn", "src", tracker.address).splitlines()]
    return sum(int(line.split()[1]) for line in lines)


def check_promise():
    mirror = Mirror(bytes_per_second=12.5e6)
    with start_cluster([mirror.url], ("--delta-threads", 2)) as cluster:
        mirror.directory, mirror.chunk_size = cluster.archive_directory, 65536
        names = ["p" + "".join(chr(97 + int(digit)) for digit in str(index)) for index in range(PACKAGE_COUNT)]
        old_packages, new_packages = (build_versions(cluster.directory, version, [(name, SIZE, CHANGED_SIZE) for name in names],
                                                     build_package_in_process) for version in "12")
        root_directory = cluster.directory / "root"
        status_path = install_packages(root_directory, old_packages, extracts_files=False)
        for name in names:
            (root_directory / f"usr/lib/{name}").mkdir(parents=True)
            (root_directory / f"usr/lib/{name}/constant").write_bytes(generate_content(name, SIZE - CHANGED_SIZE))
            (root_directory / f"usr/lib/{name}/variable").write_bytes(generate_content((name, "1"), CHANGED_SIZE))
        cluster.exit_stack.enter_context(pause_workers(cluster.origin))
        for packages in (old_packages, new_packages):
            write_archive(cluster.archive_directory, packages)
            generation = cluster.publish_once()["generation"]
        peer = cluster.start_peer("--dpkg-status", status_path, "--deltas", "off" if IS_CONTROL else "auto")
        peer.wait_for_generation(generation)
        apt, stock_apt = (create_apt_root(cluster.directory / name, mirror.url, status_path) for name in ("apt", "stock-apt"))
        result = apt.run_pkgswarm(peer.binary_path, "enable", "--gateway", peer.http_address, "--archive-url", mirror.url,
                                  "--state-directory", peer.state_directory)
        assert result.returncode == 0, result.stdout
        samples = []
        with ThreadPoolExecutor(1) as executor:
            upgrade = executor.submit(measure_upgrade, apt)
            while not upgrade.done():
                samples.append(count_unread_bytes(cluster.trackers))
                time.sleep(SAMPLE_INTERVAL_S)
        duration_s, unread_bytes = upgrade.result(), statistics.median_high(samples)
        observation = f"unread bytes: expected under {MAX_UNREAD_BYTES}, actual {unread_bytes}; wait: {duration_s:.1f} s"
        if "--speed-floor" not in sys.argv:
            return unread_bytes < MAX_UNREAD_BYTES, observation
        limit_s = 1.25 * measure_upgrade(stock_apt) + 1
        return unread_bytes < MAX_UNREAD_BYTES and duration_s <= limit_s, f"{observation}, expected at most {limit_s:.1f} s"


run_check(check_promise)
