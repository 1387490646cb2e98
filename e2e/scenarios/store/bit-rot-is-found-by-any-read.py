#!/usr/bin/env python3
"""Bit rot ends at the next read through the peer, "verify" or scrub. The peer never delivers the corrupt bytes.

Trigger: one byte of an exported package changes on disk, and its size and times stay. The origin is down.
A client then requests it. With --verify the operator runs that command, and with --scrub the peer restarts.
Expected: "list" shows the file as incomplete, and it leaves the export. The control changes no byte, and keeps both.
"""
# variants: --verify --scrub
from lib import IS_CONTROL
import contextlib
import http.client
import os
import subprocess
import sys
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.httpclient import fetch_url

PATH = "pool/hello_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", cluster.publish_suite([("hello", "1", 5000)]))
        cluster.origin.kill_process()
        exported_path, expected = replica.export_directory / PATH, (cluster.archive_directory / PATH).read_bytes()
        file_status = exported_path.stat()
        if not IS_CONTROL:
            with open(exported_path, "r+b") as exported_file:
                exported_file.write(bytes([expected[0] ^ 1]))
            os.utime(exported_path, ns=(file_status.st_atime_ns, file_status.st_mtime_ns))
        # The request and the command wait for a source of the file.
        with contextlib.suppress(TimeoutError, subprocess.TimeoutExpired, http.client.IncompleteRead):
            if "--scrub" in sys.argv:
                replica.stop_process()
                replica.start_process()
            elif "--verify" in sys.argv:
                replica.try_command("verify", timeout_s=3)
            elif (answer := fetch_url(f"http://{replica.http_address}/{PATH}", 3))[0] == 200 and answer[1] != expected:
                return False, "the gateway delivers the corrupt file"

        def get_observation():
            return replica.list_files()[PATH]["complete"], exported_path.exists()

        timeout_s = 40 if "--scrub" in sys.argv else 5  # The scrub begins 30 s after the start.
        return try_wait_until(lambda: get_observation() == (IS_CONTROL, IS_CONTROL), timeout_s), f"complete and exported: {get_observation()}"


run_check(check_promise)
