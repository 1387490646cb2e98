#!/usr/bin/env python3
"""Uploads stop after the monthly limit, for the rest of the UTC month.

Trigger: a peer has reached its limit. Its clock is 31 days ahead during a publish, and is then corrected.
Only that process sees the wrong time.
Expected: it uploads nothing more. The script allows 3 MB for pieces that were already offered.
With --control the clock's offset is zero.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.clock import set_clock_offset
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient

PATH = "pool/main/example_1_amd64.deb"
UPLOAD_LIMIT, MAX_EXCESS_BYTES = 2_000_000, 3_000_000


def exhaust_limit(cluster, holder, generation, extra_duration_s):
    """Downloads PATH from holder alone, until extra_duration_s after holder reports its pause."""
    downloader = cluster.spawn_peer()
    downloader.wait_for_generation(generation)
    cluster.origin.kill_process()
    client = PipelinedClient(downloader.http_address, [PATH])
    wait_until(lambda: holder.get_status().get("upload_pause_reason"), "the holder has reached its limit", 30)
    time.sleep(extra_duration_s)
    client.close()
    downloader.kill_process()
    cluster.origin.spawn_process()


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file(PATH, generate_content(PATH, 40_000_000))
        generation = cluster.publish_archive()
        holder = cluster.spawn_peer("--monthly-upload-limit", str(UPLOAD_LIMIT), "--max-upload-rate", "5MB/s")
        holder.wait_for_generation(generation)
        holder.fetch_file(PATH)
        exhaust_limit(cluster, holder, generation, 1)

        set_clock_offset(holder.process, 0 if IS_CONTROL else 31 * 86400)
        cluster.write_file("pool/main/other_1_amd64.deb", b"other")
        generation = cluster.publish_archive()
        holder.wait_for_generation(generation)
        time.sleep(1)
        set_clock_offset(holder.process, 0)
        exhaust_limit(cluster, holder, generation, 8)
        status = holder.get_status()
        return status["monthly_upload_bytes"] <= UPLOAD_LIMIT + MAX_EXCESS_BYTES, (
            f"monthly_upload_bytes: limit {UPLOAD_LIMIT}, actual {status['monthly_upload_bytes']}; "
            f"upload_pause_reason: {status.get('upload_pause_reason')}")


run_check(check_promise)
