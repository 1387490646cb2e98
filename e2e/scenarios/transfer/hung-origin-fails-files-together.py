#!/usr/bin/env python3
"""A download fails after 20 s if no server that may have the file answers, so that apt uses its own mirror.

Trigger: the origin's host drops all packets after a publish that the roster's mirror has not copied yet. A client
requests 12 of the new packages on one connection, as apt does.
Expected: every request is answered after one request timeout of 10 s plus those 20 s. The script allows 50 s.
With --control the origin is stopped instead, so that its connections are refused.
With --hung-mirror the mirror drops packets too, which adds up to two request timeouts.
"""
# variants: --hung-mirror

from lib import IS_CONTROL

import sys
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.network import block_addresses
from lib.process import start_thread

PATHS = [f"pool/main/example{index}_1_amd64.deb" for index in range(12)]
IS_MIRROR_HUNG = "--hung-mirror" in sys.argv
TIMEOUT_S = 70 if IS_MIRROR_HUNG else 50


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        for path in PATHS:
            cluster.write_file(path, generate_content(path, 300_000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        if IS_CONTROL:
            cluster.origin.kill_process()
        else:
            block_addresses(cluster.origin.address, *([mirror.url] if IS_MIRROR_HUNG else []))

        start_time, answers = time.monotonic(), []
        client = PipelinedClient(peer.http_address, PATHS)

        def read_answers():
            for _ in PATHS:
                answers.append((client.read_response()[0], round(time.monotonic() - start_time)))

        start_thread(read_answers).join(TIMEOUT_S)
        return [status_code for status_code, _ in answers] == [503] * len(PATHS), (
            f"{len(answers)} of {len(PATHS)} requests were answered within {TIMEOUT_S} s; status and seconds: {answers}")


run_check(check_promise)
