#!/usr/bin/env python3
"""Uploads stop at the monthly limit, and a crash loses at most 17 MB of the count.

Trigger: the file system of a peer with a limit of 25 MB is frozen while a neighbor downloads 120 MB from it.
With --full-disk it is full instead. Space is freed after the limit is reached, and the peer is killed 5 s later.
Expected: the peer uploads at most 60 MB, and its count survives. With --control the disk has no fault.
"""
# variants: --full-disk

from lib import IS_CONTROL

import sys
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.disk import Disk
from lib.httpclient import PipelinedClient
from lib.process import run_command

PATH, SIZE, HAS_FULL_DISK = "pool/main/example_1_amd64.deb", 120_000_000, "--full-disk" in sys.argv


def check_promise():
    with start_cluster(tracker_count=1) as cluster, Disk(cluster.directory / "holder", 256 << 20) as disk:
        cluster.write_file(PATH, generate_content(PATH, SIZE))
        generation = cluster.publish_archive()
        holder = cluster.spawn_peer("--monthly-upload-limit", "25MB", "--min-free-space", "1", name="holder")
        downloader = cluster.spawn_peer("--max-download-rate", "20MB/s")
        for peer in holder, downloader:
            peer.wait_for_generation(generation)
        holder.fetch_file(PATH)
        cluster.origin.kill_process()

        is_frozen = not IS_CONTROL and not HAS_FULL_DISK
        if is_frozen:
            run_command("fsfreeze", "--freeze", disk.mount_directory)
        elif not IS_CONTROL:
            disk.fill_space()
        try:
            client = PipelinedClient(downloader.http_address, [PATH])
            wait_until(lambda: holder.get_status().get("upload_pause_reason"), "the holder has reached its limit", 60)
            time.sleep(8)
            status = holder.get_status()
        finally:
            if is_frozen:
                run_command("fsfreeze", "--unfreeze", disk.mount_directory)
        client.close()
        downloader.kill_process()
        disk.free_space()
        time.sleep(5)
        holder.restart_process()
        saved_count = holder.get_status()["monthly_upload_bytes"]
        return status["bytes_uploaded"] <= 60e6 and saved_count >= status["monthly_upload_bytes"] - 17e6, (
            f"with a limit of 25 MB the peer uploaded {status['bytes_uploaded']} bytes; after a crash it counts {saved_count}")


run_check(check_promise)
