#!/usr/bin/env python3
"""Uploads stop after the monthly limit, for the rest of the UTC month.

Trigger: a peer has reached its limit. Its clock is 40 days behind for one status request, as on a machine that starts
without a real-time clock, and is then corrected. Only that process sees the wrong time.
Expected: its count is kept and its uploads stay paused. With --control the clock's offset is zero.
"""

from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.clock import set_clock_offset
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient

PATH = "pool/main/example_1_amd64.deb"


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file(PATH, generate_content(PATH, 3_000_000))
        generation = cluster.publish_archive()
        holder, downloader = cluster.spawn_peer("--monthly-upload-limit", "1MB"), cluster.spawn_peer()
        for peer in holder, downloader:
            peer.wait_for_generation(generation)
        holder.fetch_file(PATH)
        cluster.origin.kill_process()
        client = PipelinedClient(downloader.http_address, [PATH])
        wait_until(lambda: holder.get_status().get("upload_pause_reason"), "the holder has reached its limit", 60)
        client.close()
        downloader.kill_process()
        expected_count = holder.get_status()["monthly_upload_bytes"]

        set_clock_offset(holder.process, 0 if IS_CONTROL else -40 * 86400)
        holder.get_status()
        set_clock_offset(holder.process, 0)
        status = holder.get_status()
        return status["monthly_upload_bytes"] >= expected_count and "upload_pause_reason" in status, (
            f"monthly_upload_bytes: expected at least {expected_count}, actual {status['monthly_upload_bytes']}; "
            f"upload_pause_reason: {status.get('upload_pause_reason')}")


run_check(check_promise)
