#!/usr/bin/env python3
"""The scrub verifies every stored file once a day, and the day includes the time for which the machine is off.

Trigger: the power fails just after a scrub, during which the kernel has written back dirty pages. With --interrupt the
peer is instead killed during the scrub. Two days pass, which the script simulates with the modification times in the
state directory, and a bit flips in the file that the scrub read first.
Expected: the overdue scrub deletes the corrupt bytes.
The control stops the peer after the scrub.
"""
# variants: --interrupt

from lib import IS_CONTROL

import hashlib
import os
import signal
import sys
import time

from lib.archive import generate_content
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.disk import Disk, read_if_present
from lib.process import run_command


def start_overdue_peer(peer):
    for path in peer.state_directory.glob("scrub-*"):
        os.utime(path, (time.time() - 2 * 86400,) * 2)
    peer.spawn_process()


def wait_for_scrub_end(peer):
    wait_until(lambda: time.time() - (peer.state_directory / "scrub-time").stat().st_mtime < 3600, "end of the scrub", 40)


def check_promise():
    with start_cluster() as cluster, Disk(cluster.directory / "peer", 200 << 20) as disk:
        contents = {f"pool/file{index}": generate_content(index, 8_000_000) for index in range(10)}
        for path, content in contents.items():
            cluster.write_file(path, content)
        peer = cluster.spawn_peer("--min-free-space", "1MB", name="peer")
        peer.wait_for_generation(cluster.publish_archive())
        for path in contents:
            peer.fetch_file(path)
        peer.stop_process()
        start_overdue_peer(peer)
        wait_until(lambda: any((peer.state_directory / "scrub-cursor").read_bytes()), "scrub in progress")
        peer.pause_process()
        run_command("sync", "-f", disk.mount_directory)
        if "--interrupt" in sys.argv and not IS_CONTROL:
            peer.kill_process()
        else:
            peer.process.send_signal(signal.SIGCONT)
            wait_for_scrub_end(peer)
            time.sleep(1)  # The peer syncs the directory after the rename of scrub-time.
            if IS_CONTROL:
                peer.stop_process()
            else:
                disk.cut_power(peer)
        content = min(contents.values(), key=lambda candidate: hashlib.sha256(candidate).digest())
        blob_path = peer.format_blob_path(content)
        with open(blob_path, "r+b") as blob:
            blob.write(bytes([content[0] ^ 1]))
        start_overdue_peer(peer)
        wait_for_scrub_end(peer)
        is_removed = try_wait_until(lambda: read_if_present(blob_path) in (content, None), 5)
        return is_removed, f"the overdue scrub has ended, and removed the corrupt file: {is_removed}"


run_check(check_promise)
