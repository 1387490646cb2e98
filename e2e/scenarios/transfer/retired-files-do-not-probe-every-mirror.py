#!/usr/bin/env python3
"""The upgrade of a lagging peer does not multiply into requests to every mirror.

Trigger: a peer downloads 200 retired packages of one generation. Only the origin has them. The roster has 12 current
mirrors, which answer after 0.1 s.
Expected: all mirrors together receive at most one request for each package.
In the control, the packages are live and no mirror has them yet.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror

PATHS = [f"pool/main/package{index}_1_amd64.deb" for index in range(200)]


def check_promise():
    mirrors = [Mirror() for _ in range(12)]
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        contents = [cluster.write_file(path, generate_content(path, 100_000)) for path in PATHS]
        cluster.write_file("pool/main/unchanged_1_amd64.deb", b"unchanged")
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        if not IS_CONTROL:
            for path in PATHS:
                (cluster.archive_directory / path).unlink()
            peer.wait_for_generation(cluster.publish_archive())
        for mirror in mirrors:
            mirror.directory = None if IS_CONTROL else cluster.archive_directory
            mirror.intercept = lambda handler: time.sleep(0.1)
            mirror.requests.clear()

        start_time, client = time.monotonic(), PipelinedClient(peer.http_address, PATHS)
        correct_count = sum(client.read_response() == (200, content) for content in contents)
        request_count = sum(len(mirror.requests) for mirror in mirrors)
        return correct_count == len(PATHS) and request_count <= len(PATHS), (
            f"{correct_count} of {len(PATHS)} packages arrived in {time.monotonic() - start_time:.1f} s; "
            f"the mirrors received {request_count} requests")


run_check(check_promise)
