#!/usr/bin/env python3
"""404 needs every source's answer; a failure to find out gives 503.

Trigger: a peer on hold requests a retired package that only another running peer has, while the trackers are paused
for 15 s.
Expected: the package arrives, or the answer is 503, which apt retries. With --control the trackers keep running.
"""

from lib import IS_CONTROL

import signal
import threading
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror

PATH = "pool/main/example_1_amd64.deb"


def check_promise():
    with start_cluster([Mirror().url], origin_arguments=("--retained-generations", "1")) as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, 500_000))
        generation = cluster.publish_archive()
        holder, peer = cluster.spawn_peer(), cluster.spawn_peer()
        for node in holder, peer:
            node.wait_for_generation(generation)
        holder.fetch_file(PATH)
        peer.run_command("hold")
        (cluster.archive_directory / PATH).unlink()
        for version in range(3):
            cluster.write_file("trace", bytes([version]))
            holder.wait_for_generation(cluster.publish_archive())
        wait_until(lambda: not cluster.origin.format_blob_path(content).exists(), "the origin has collected the file", 70)
        # A restart ends the sessions that the index downloads have opened.
        peer.stop_process()
        peer.spawn_process()
        peer.wait_for_generation(generation)
        time.sleep(2)

        if not IS_CONTROL:
            for tracker in cluster.trackers:
                tracker.pause_process()
                threading.Timer(15, tracker.process.send_signal, [signal.SIGCONT]).start()
        start_time = time.monotonic()
        status_code, body = PipelinedClient(peer.http_address, [PATH]).read_response()
        duration_s = time.monotonic() - start_time
        if status_code == 404:
            wait_until(lambda: peer.fetch_file(PATH) == content, "the holder delivers after the outage", 70)
        return body == content or (status_code == 503 and not IS_CONTROL), (
            f"status {status_code} after {duration_s:.1f} s for a file that a running peer holds")


run_check(check_promise)
