#!/usr/bin/env python3
"""The rebuilds of a prefetch and of a client share one limit on cores and memory.

Trigger: a peer with one core rebuilds a package for its prefetch, and a client requests another one that has a delta.
Workers are paused until they have been counted.
Expected: one worker remains, and both packages arrive. In the control, the request follows the end of the prefetch.
"""
# variants: --late

from lib import IS_CONTROL

import concurrent.futures
import contextlib
import os
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.delta import BUILD_TIMEOUT_S, list_worker_ids, pause_workers, publish_packages, start_mirrored_cluster
from lib.httpclient import HTTP_CLIENT
from lib.package import build_package, install_packages


def check_worker_count():
    with start_mirrored_cluster() as (cluster, _), concurrent.futures.ThreadPoolExecutor() as executor:
        content = b"".join(generate_content(index, 20_000) * 25 for index in range(100))
        old_packages, new_packages = ([
            build_package(cluster.directory, name, version, {f"usr/lib/{name}": content, f"usr/lib/{name}-version": version.encode()})
            for name in ("prefetched", "requested")] for version in "12")
        prefetched_package, requested_package = new_packages
        generation = publish_packages(cluster, old_packages)["generation"]
        os.environ["GOMAXPROCS"] = "1"
        peer = cluster.spawn_peer("--deltas", "always", "--prefetch", "installed",
                                  "--dpkg-status", install_packages(cluster.directory / "root", old_packages[:1]))
        del os.environ["GOMAXPROCS"]
        peer.wait_for_generation(generation)
        peer.fetch_file(old_packages[1].archive_path)

        def wait_for_prefetch():
            wait_until(lambda: peer.list_files().get(prefetched_package.archive_path, {}).get("complete"),
                       "prefetch complete", BUILD_TIMEOUT_S)

        with contextlib.ExitStack() as stack:
            if not IS_CONTROL:
                stack.enter_context(pause_workers(peer))
            result = publish_packages(cluster, new_packages)
            assert result["delta_count"] == 2, result
            if IS_CONTROL:
                wait_for_prefetch()
                background_ids = []
                stack.enter_context(pause_workers(peer))
            else:
                background_ids = wait_until(lambda: list_worker_ids(peer), "background worker started", 60)
            response = executor.submit(lambda: HTTP_CLIENT.open(
                f"http://{peer.http_address}/{requested_package.archive_path}", timeout=BUILD_TIMEOUT_S).read())
            wait_until(lambda: response.done() or set(list_worker_ids(peer)) - set(background_ids), "awaited worker started", 60)
            deadline = time.monotonic() + 60
            while (worker_count := len(list_worker_ids(peer))) > 1 and time.monotonic() < deadline:
                time.sleep(0.1)
        is_correct = response.result() == requested_package.file_path.read_bytes()
        wait_for_prefetch()
        status = peer.get_status()
        print(f"bytes_rebuilt={status['bytes_rebuilt']} rebuild_failure_total={status['rebuild_failure_total']}")
        return worker_count <= 1 and is_correct, f"with one core, {worker_count} workers ran at once; correct response: {is_correct}"


run_check(check_worker_count)
