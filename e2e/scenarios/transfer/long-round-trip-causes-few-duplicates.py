#!/usr/bin/env python3
"""A peer receives at most 1.05 times the bytes that it needs (docs/internals/benchmarks.md, payload ratio).

Trigger: a peer downloads 1 MB from 4 holders with a round trip of 1 s. No packet is lost, and no server has the file.
Expected: the received piece bytes are at most 1.05 times the size. The control has a round trip of 0.1 s.
"""
# needs-idle-host
from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.delayline import DelayLine
from lib.httpclient import PipelinedClient

PATH, SIZE = "pool/main/fix_1_amd64.deb", 1_000_000
HOLDER_COUNT, MAX_PAYLOAD_RATIO = 4, 1.05
ROUND_TRIP_S = 0.1 if IS_CONTROL else 1.0


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, SIZE))
        generation = cluster.publish_archive()
        holders = [cluster.start_peer("--mdns=false") for _ in range(HOLDER_COUNT)]
        for holder in holders:
            holder.wait_for_generation(generation)
            holder.wait_for_status("reachable", True)
            holder.fetch_file(PATH)
        downloader = cluster.create_peer("--mdns=false")
        DelayLine([peer.address for peer in (downloader, *holders)], ROUND_TRIP_S)
        downloader.start_process().wait_for_generation(generation)
        downloader.wait_for_status("tracker_connected", True)
        cluster.origin.kill_process()
        time.sleep(3)  # The holders announce the files within 2 s.
        initial_bytes, start_time = downloader.get_status()["bytes_duplicate"], time.monotonic()
        if PipelinedClient(downloader.http_address, [PATH]).read_response() != (200, content):
            raise RuntimeError(f"the download of {PATH} failed")
        duration_s = time.monotonic() - start_time
        time.sleep(4 * ROUND_TRIP_S)  # Accepted duplicates still arrive.
        ratio = 1 + (downloader.get_status()["bytes_duplicate"] - initial_bytes) / SIZE
        return ratio <= MAX_PAYLOAD_RATIO, (f"payload ratio at a round trip of {ROUND_TRIP_S} s: expected at most {MAX_PAYLOAD_RATIO}, "
                                            f"actual {ratio:.2f}; the download took {duration_s:.1f} s")


run_check(check_promise)
