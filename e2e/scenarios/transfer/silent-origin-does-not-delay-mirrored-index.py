#!/usr/bin/env python3
"""P7: a silent origin does not delay the indexes that an idle mirror of the roster has.

Trigger: the trackers run and the mirror is current, but the origin is suspended before a new peer's first `apt update`.
Expected: the peer's index downloads take under 4 s in total. The update takes under 5 s more than a concurrent one of stock apt,
which needs under 1 s on an idle host, and less than one stall timeout (10 s).
The control's origin keeps running.
"""
# needs-idle-host

from lib import IS_CONTROL

import concurrent.futures
import re
import time

from lib.apt import AptRoot
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror

MAX_DOWNLOAD_DURATION_S, MAX_ADDED_DURATION_S, MAX_UPDATE_DURATION_S = 4, 5, 10


def read_download_durations(peer):
    matches = re.findall(r'msg="download ended" size=\d+ duration=([\d.]+)(\w+)', peer.log_path.read_text("utf-8"))
    return [float(value) * {"s": 1, "ms": 1e-3, "µs": 1e-6}[unit] for value, unit in matches]


def measure_update(apt_root):
    start_time = time.monotonic()
    return apt_root.update_lists(), time.monotonic() - start_time


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        mirror.directory = cluster.archive_directory
        write_suite(cluster.archive_directory, [("hello", "1", 20_000)])
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer("--log-level=debug")
        peer.wait_for_generation(generation)
        apt_root, stock_root = (AptRoot(cluster.directory / name, f"deb [trusted=yes] {mirror.url} stable main\n")
                                for name in ("apt", "stock-apt"))
        apt_root.enable_gateway(peer, mirror.url, check=True)
        if not IS_CONTROL:
            cluster.origin.pause_process()
        earlier_count = len(read_download_durations(peer))
        with concurrent.futures.ThreadPoolExecutor(2) as executor:
            (result, duration_s), (stock_result, stock_duration_s) = executor.map(measure_update, (apt_root, stock_root))
        assert stock_result.returncode == 0, stock_result.stdout
        max_duration_s = min(stock_duration_s + MAX_ADDED_DURATION_S, MAX_UPDATE_DURATION_S)
        durations_s = read_download_durations(peer)[earlier_count:]
        is_prompt = 0 < sum(durations_s) < MAX_DOWNLOAD_DURATION_S and duration_s < max_duration_s
        return result.returncode == 0 and is_prompt, (
            f"apt exited {result.returncode} after {duration_s:.1f} s (stock apt: {stock_duration_s:.1f} s); "
            f"{len(durations_s)} downloads took {sum(durations_s):.1f} s")


run_check(check_promise)
