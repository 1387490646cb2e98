#!/usr/bin/env python3
"""P7: after the end of an outage, an upgrade continues at its earlier rate.

Trigger: a client pipelines 100 packages of 8 kB. The only running server is a mirror with a response latency of 1.2 s.
At the start, it does not answer for 13 s.
Expected: all packages arrive within 30 s of the outage's end. The control has no outage, and needs about 10 s.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread

PATHS = [f"pool/main/example{index}_1_amd64.deb" for index in range(100)]
LATENCY_S, OUTAGE_DURATION_S, TIMEOUT_S = 1.2, 0 if IS_CONTROL else 13, 30


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        contents = [cluster.write_file(path, generate_content(path, 8000)) for path in PATHS]
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()
        outage_end_time = time.monotonic() + OUTAGE_DURATION_S
        mirror.directory = cluster.archive_directory
        mirror.intercept = lambda handler: time.sleep(max(LATENCY_S, outage_end_time - time.monotonic()))
        client, results = PipelinedClient(peer.http_address, PATHS), []

        def read_responses():
            for content in contents:
                results.append(client.read_response() == (200, content))

        start_thread(read_responses).join(OUTAGE_DURATION_S + TIMEOUT_S)
        return sum(results) == len(PATHS), (
            f"{sum(results)} of {len(PATHS)} packages arrived within {time.monotonic() - outage_end_time:.0f} s of the outage's end")


run_check(check_promise)
