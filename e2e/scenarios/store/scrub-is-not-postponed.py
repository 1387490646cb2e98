#!/usr/bin/env python3
"""The periodic scrub deletes corrupt data, also on a machine that is suspended or often restarted.

Trigger: a bit flips in a peer's stored file, and its last scrub becomes two days old while its timers do not advance,
as during a suspension. With --restart-peer, an overdue peer is instead killed every 4 s. With --restart-origin,
an overdue origin is killed every 2 s, while its scrub needs 4 s to reach the file.
Expected: the corrupt bytes leave the store.
The control starts the overdue node once, and leaves it running.
"""
# variants: --restart-peer --restart-origin

from lib import IS_CONTROL

import hashlib
import os
import sys
import time

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present

IS_ORIGIN = "--restart-origin" in sys.argv
IS_RESTARTED = IS_ORIGIN or "--restart-peer" in sys.argv


def check_promise():
    with start_cluster() as cluster:
        contents = [cluster.write_file(f"pool/file{index}", generate_content(index, 4_000_000))
                    for index in range(32 if IS_ORIGIN else 1)]
        content = max(contents, key=lambda candidate: hashlib.sha256(candidate).digest())
        generation = cluster.publish_archive()
        node = cluster.origin if IS_ORIGIN else cluster.spawn_peer()
        if not IS_ORIGIN:
            node.wait_for_generation(generation)
            assert node.fetch_file("pool/file0") == content
        blob_path = node.format_blob_path(content)
        if IS_RESTARTED or IS_CONTROL:
            node.kill_process()
        with open(blob_path, "r+b") as blob:
            blob.write(bytes([content[0] ^ 1]))
        scrub_time = time.time() - 2 * 86400
        os.utime(node.state_directory / ("last-scrub" if IS_ORIGIN else "scrub-time"), (scrub_time, scrub_time))
        run_count, uptime_s = (1, 40) if IS_CONTROL or not IS_RESTARTED else (10, 2 if IS_ORIGIN else 4)
        for run_index in range(run_count):
            if IS_RESTARTED or IS_CONTROL:
                node.spawn_process()
            if try_wait_until(lambda: read_if_present(blob_path) in (content, None), uptime_s):
                return True, f"the corrupt file left the store in run {run_index + 1}"
            node.kill_process()
        return False, f"the {node.role} keeps the corrupt file after {run_count} runs of {uptime_s} s"


run_check(check_promise)
