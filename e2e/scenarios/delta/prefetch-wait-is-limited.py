#!/usr/bin/env python3
"""A prefetch waits only for a delta that the machine can use, and only for the time that the origin has signed.

Trigger: the origin has --prefetch-delta-wait 2s, and its builds never end. With --failed-build the limit is 1 hour, and every worker
is killed. With --other-base it is 1 hour, and the machine has a version from which no delta leads.
Expected: the peer prefetches the whole package within 60 s. In the control the build ends.
"""
# variants: --failed-build --other-base
from lib import IS_CONTROL

import contextlib
import os
import signal
import sys

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.delta import list_worker_ids, pause_workers, publish_packages
from lib.package import build_version, install_packages


def check_promise():
    wait_limit = "1h" if {"--failed-build", "--other-base"} & set(sys.argv) else "2s"
    with start_cluster(origin_arguments=("--prefetch-delta-wait", wait_limit)) as cluster:
        packages = [build_version(cluster.directory, "example", version, 4_000_000, 1000) for version in "123"]
        generation = publish_packages(cluster, packages[1:2])["generation"]
        installed = packages[0 if "--other-base" in sys.argv else 1]
        peer_arguments = "--prefetch", "installed", "--dpkg-status", install_packages(cluster.directory / "root", [installed])
        # A peer with the other base starts later, or it would prefetch version 2, from which the delta leads.
        peer = None if "--other-base" in sys.argv else cluster.start_peer(*peer_arguments)
        if peer:
            peer.wait_for_generation(generation)

        def is_prefetched():
            for worker_id in list_worker_ids(cluster.origin) if "--failed-build" in sys.argv and not IS_CONTROL else []:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(worker_id, signal.SIGKILL)
            return peer.list_files().get(packages[2].archive_path, {}).get("complete")

        with contextlib.nullcontext() if IS_CONTROL else pause_workers(cluster.origin):
            result = publish_packages(cluster, packages[2:])
            assert IS_CONTROL or result["pending_delta_count"] == 1, result
            peer = peer or cluster.start_peer(*peer_arguments)
            peer.wait_for_generation(result["generation"])
            is_complete = try_wait_until(is_prefetched, 60)
        return is_complete, f"the package is prefetched: {is_complete}"


run_check(check_promise)
