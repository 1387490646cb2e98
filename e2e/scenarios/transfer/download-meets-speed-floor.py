#!/usr/bin/env python3
"""P7 (a client waits at most 1.25 times as long as with its idle mirror alone, plus 1 s).

Trigger: a package of 1 GB, on a link that limits neither the mirror nor the peer. The control has 10 MB.
With --no-tracker: a package of 2 MB, whose only holder uploads 100 kB/s, while no tracker runs. Its control keeps the
trackers. Expected: the peer meets the limit. The reference download reads and hashes the file, as apt does.
"""
# intermittent-failure: wait: expected at most

# needs-idle-host
# variants: --no-tracker

from lib import IS_CONTROL

import hashlib
import sys
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import HTTP_CLIENT
from lib.mirror import Mirror

PATH, SESSION_PATH = "pool/main/large_1_amd64.deb", "pool/main/small_1_amd64.deb"
LACKS_TRACKER = "--no-tracker" in sys.argv


def measure_download(base_url, expected_hash):
    start_time = time.monotonic()
    with HTTP_CLIENT.open(f"{base_url}/{PATH}", timeout=100) as response:
        assert hashlib.file_digest(response, "sha256").digest() == expected_hash
    return time.monotonic() - start_time


def check():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        mirror.directory, mirror.chunk_size = cluster.archive_directory, 1 << 20
        size_mb = 2 if LACKS_TRACKER else 10 if IS_CONTROL else 1000
        expected_hash = hashlib.sha256(cluster.write_file(PATH, generate_content(PATH, 10**6) * size_mb)).digest()
        cluster.write_file(SESSION_PATH, generate_content(SESSION_PATH, 1000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer("--min-free-space", "1MB")
        peer.wait_for_generation(generation)
        if LACKS_TRACKER:
            holder = cluster.spawn_peer("--max-upload-rate", "100kB/s")
            holder.wait_for_generation(generation)
            holder.run_command("import", cluster.archive_directory)
            time.sleep(2)
            peer.fetch_file(SESSION_PATH)
            for tracker in [] if IS_CONTROL else cluster.trackers:
                tracker.kill_process()
            time.sleep(5)
        mirror_duration_s = measure_download(mirror.url, expected_hash)
        duration_s, limit_s = measure_download(f"http://{peer.http_address}", expected_hash), 1.25 * mirror_duration_s + 1
        return duration_s <= limit_s, f"wait: expected at most {limit_s:.1f} s, actual {duration_s:.1f} s"


run_check(check)
