#!/usr/bin/env python3
"""`auto` selects the faster method, and only a missing delta causes a download.

Trigger: the only source is a peer that uploads 20 kB/s. It has 12 packages of 1.5 MB and their deltas of 150 kB.
The delta that the client awaits has to wait for its turn behind the others.
Expected: the deltas arrive in 92 s, so all packages are complete then. The script allows 125 s.
With --control the peer has --deltas always, whose timeout is longer.
"""
# variants: --late
# slow

from lib import IS_CONTROL

import concurrent.futures
import contextlib
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.delta import DELTA_TIMEOUT_ARGUMENTS, publish_packages
from lib.httpclient import PipelinedClient
from lib.package import build_versions, install_packages
from lib.process import start_thread

SPECIFICATIONS = [(f"package-{index}", 1_500_000, 150_000) for index in range(12)]
# The holder's order of uploads is random, and not every order shows the failure.
TRIAL_COUNT = 8


def run_trial(cluster):
    old_packages, new_packages = (build_versions(cluster.directory, version, SPECIFICATIONS) for version in "12")
    publish_packages(cluster, old_packages)
    generation = publish_packages(cluster, new_packages)["generation"]
    status_path = install_packages(cluster.directory / "root", old_packages)
    holder = cluster.spawn_peer("--dpkg-status", status_path, "--deltas", "always", "--max-upload-rate", "20kB/s")
    holder.wait_for_generation(generation)
    for package in new_packages:
        holder.fetch_file(package.archive_path)
    peer = cluster.spawn_peer("--dpkg-status", status_path, "--deltas", "always" if IS_CONTROL else "auto")
    peer.wait_for_generation(generation)
    cluster.origin.kill_process()

    start_time, results = time.monotonic(), []
    client = PipelinedClient(peer.http_address, [package.archive_path for package in new_packages])

    def read_responses():
        for package in new_packages:
            results.append(client.read_response() == (200, package.file_path.read_bytes()))

    start_thread(read_responses).join(125)
    status = peer.get_status()
    return sum(results) == len(new_packages), (
        f"{sum(results)} of {len(new_packages)} packages after {time.monotonic() - start_time:.0f} s: "
        f"bytes_rebuilt={status['bytes_rebuilt']} remaining_bytes={status['remaining_bytes']}")


def check_promise():
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(TRIAL_COUNT) as executor:
        clusters = [stack.enter_context(start_cluster(origin_arguments=DELTA_TIMEOUT_ARGUMENTS)) for _ in range(TRIAL_COUNT)]
        failures = [observation for is_complete, observation in executor.map(run_trial, clusters) if not is_complete]
    return not failures, f"{len(failures)} of {TRIAL_COUNT} upgrades are unfinished {failures[:1]}"


run_check(check_promise)
