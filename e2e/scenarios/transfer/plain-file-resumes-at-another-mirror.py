#!/usr/bin/env python3
"""A slow transfer moves to a faster mirror, which sends only the rest of the file.

Trigger: the origin is stopped, and three mirrors have no piece hash lists. They get the rates of RATES in the order in
which the peer first requests the package, and a rate of 0 means that the mirror lacks it. The first always sends 4 kB/s.
Expected: the right bytes arrive within the case's timeout, and the mirrors send the file once. With --corrupt, the first
mirror's bytes are wrong, so they send it twice. In the control, every mirror is fast and correct.
"""
# variants: --second-is-slow --third-lacks-file --corrupt
# needs-idle-host

from lib import IS_CONTROL

import sys
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.process import start_thread
from lib.stalls import StallMonitor, repeat_after_stall

PATH, FAST_RATE = "pool/main/example_1_amd64.deb", 50_000_000
FILE_SIZE, TIMEOUT_S, RATES = (
    (400_000, 90, [4000, 13_000, 0]) if "--third-lacks-file" in sys.argv
    else (3_000_000, 40, [4000, 12_000, FAST_RATE]) if "--second-is-slow" in sys.argv
    else (3_000_000, 55, [4000, 200_000, 200_000]))
IS_CORRUPT = "--corrupt" in sys.argv and not IS_CONTROL
COPY_COUNT = 2 if IS_CORRUPT else 1
# A mirror counts up to three chunks that it writes to a connection which the peer has closed.
# A fast first mirror sends all of the first range, which the peer cannot verify without the list.
CHUNK_SIZE, MAX_EXCESS_BYTES = 1000, 65_536 if IS_CONTROL else 10_000


def check_promise():
    mirrors, requested_mirrors, content = [Mirror() for _ in RATES], [], generate_content(PATH, FILE_SIZE)
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        corrupt_directory = cluster.directory / "corrupt"
        (corrupt_directory / PATH).parent.mkdir(parents=True)
        (corrupt_directory / PATH).write_bytes(bytes(FILE_SIZE))

        def intercept_request(handler):
            mirror = handler.server
            if handler.archive_path == PATH and handler.command == "GET" and mirror not in requested_mirrors:
                mirror.bytes_per_second = FAST_RATE if IS_CONTROL else RATES[len(requested_mirrors)]
                if IS_CORRUPT and not requested_mirrors:
                    mirror.directory = corrupt_directory
                requested_mirrors.append(mirror)
            is_missing = handler.archive_path != PATH or mirror.bytes_per_second == 0
            if is_missing:
                handler.send_content(404, b"")
            return is_missing

        for mirror in mirrors:
            mirror.directory, mirror.intercept, mirror.chunk_size = cluster.archive_directory, intercept_request, CHUNK_SIZE
        cluster.write_file(PATH, content)
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()

        # The excess is what a mirror sends until the peer closes a response, so its limit is one of 50 ms at 200 kB/s.
        with StallMonitor() as monitor:
            start_time, client, responses = time.monotonic(), PipelinedClient(peer.http_address, [PATH], 2 * TIMEOUT_S), []
            start_thread(lambda: responses.append(client.read_response())).join(TIMEOUT_S)
        has_arrived, sent_bytes = responses == [(200, content)], [mirror.sent_bytes for mirror in requested_mirrors]
        max_bytes = COPY_COUNT * FILE_SIZE + MAX_EXCESS_BYTES
        return has_arrived and sum(sent_bytes) <= max_bytes, (
            f"arrived: {has_arrived}, after {time.monotonic() - start_time:.1f} s; "
            f"sent bytes: expected at most {max_bytes} in total, actual {sent_bytes}"), has_arrived and monitor.has_stalled


run_check(lambda: repeat_after_stall(check_promise))
