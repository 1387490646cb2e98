#!/usr/bin/env python3
"""P7: with spare mirror capacity, a client waits at most 1.25 times its mirror-only time plus 1 s.

Trigger: the origin is stopped, and two equal mirrors have a package but no piece hash lists. After 620 kB, the downlink,
which all responses share, delivers 4 kB/s for 11 s, and then 45 kB/s.
Expected: the file arrives within 1.25 times the time that one copy needs on this link, plus 1 s.
The control omits the 11 s at 4 kB/s.
"""

from lib import IS_CONTROL

import threading
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror

PATH = "pool/main/example_1_amd64.deb"
FILE_SIZE, SLOWDOWN_OFFSET = 1_650_000, 620_000
CONGESTED_RATE, RECOVERED_RATE, CONGESTION_S = 4000, 45_000, 0 if IS_CONTROL else 11
RECOVERY_OFFSET = SLOWDOWN_OFFSET + CONGESTION_S * CONGESTED_RATE


class Downlink:
    """Limits the total rate of all responses, by the number of bytes sent so far."""

    def __init__(self):
        self.sent_bytes, self.next_send_time, self.lock = 0, 0, threading.Lock()

    def wait_for_rate_limit(self, byte_count):
        with self.lock:
            self.sent_bytes += byte_count
            if self.sent_bytes <= SLOWDOWN_OFFSET:
                return
            rate = CONGESTED_RATE if self.sent_bytes <= RECOVERY_OFFSET else RECOVERED_RATE
            self.next_send_time = max(self.next_send_time, time.monotonic() - 0.2) + byte_count / rate
            delay_s = self.next_send_time - time.monotonic()
        time.sleep(max(delay_s, 0))


def refuse_other_paths(handler):
    if handler.archive_path != PATH:
        handler.send_content(404, b"")
    return handler.archive_path != PATH


def check_promise():
    mirrors, downlink, content = [Mirror(), Mirror()], Downlink(), generate_content(PATH, FILE_SIZE)
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        for mirror in mirrors:
            mirror.directory, mirror.intercept = cluster.archive_directory, refuse_other_paths
            mirror.chunk_size, mirror.wait_for_rate_limit = 2000, downlink.wait_for_rate_limit
        cluster.write_file(PATH, content)
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()

        start_time = time.monotonic()
        assert PipelinedClient(peer.http_address, [PATH]).read_response() == (200, content), "the download failed"
        duration_s = time.monotonic() - start_time
        max_duration_s = 1.25 * (CONGESTION_S + (FILE_SIZE - RECOVERY_OFFSET) / RECOVERED_RATE) + 1
        return duration_s <= max_duration_s, (f"{FILE_SIZE} bytes took {duration_s:.1f} s (limit {max_duration_s:.1f} s), "
                                              f"and the mirrors sent {downlink.sent_bytes} bytes")


run_check(check_promise)
