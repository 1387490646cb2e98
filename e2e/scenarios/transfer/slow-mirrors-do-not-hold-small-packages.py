#!/usr/bin/env python3
"""A slow response moves to the next mirror, then the origin; fallback below 32 KiB/s.

Trigger: 0.5 s into an upgrade of 150 packages of 60 kB, both mirrors become overloaded and send 6 kB/s each.
The origin is healthy and idle.
Expected: the 9 MB arrive within 80 s. With --control they are one package.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread

PACKAGE_COUNT, TOTAL_SIZE = 1 if IS_CONTROL else 150, 9_000_000


def check_promise():
    mirrors = [Mirror(bytes_per_second=1_000_000) for _ in range(2)]
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        paths = [f"pool/main/example{index}_1_amd64.deb" for index in range(PACKAGE_COUNT)]
        contents = [cluster.write_file(path, generate_content(path, TOTAL_SIZE // PACKAGE_COUNT)) for path in paths]
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        for mirror in mirrors:
            mirror.directory, mirror.chunk_size = cluster.archive_directory, 1400
        start_time, client, results = time.monotonic(), PipelinedClient(peer.http_address, paths), []

        def read_responses():
            for content in contents:
                results.append(client.read_response() == (200, content))

        thread = start_thread(read_responses)
        time.sleep(0.5)
        for mirror in mirrors:
            mirror.bytes_per_second = 6000
        thread.join(80)
        status = peer.get_status()
        return sum(results) == PACKAGE_COUNT, (
            f"{sum(results)} of {PACKAGE_COUNT} packages after {time.monotonic() - start_time:.0f} s: "
            f"remaining_bytes={status['remaining_bytes']} bytes_from_origin={status['bytes_from_origin']}")


run_check(check_promise)
