#!/usr/bin/env python3
"""docs/internals/peer.md: mutable paths get 503 only from a start until a source has answered and the switch is done.

Trigger: a peer has stored a confirmed generation. Every server stops, and the peer is suspended for 11 s.
Expected: the gateway serves a stored file with a mutable path. The control omits the suspension.
"""

from lib import IS_CONTROL

import signal
import time

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.node import FirewalledPeer

PATH = "images/installer.iso"
SUSPENSION_S = 11


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, b"image")
        generation = cluster.publish_archive()
        peer = FirewalledPeer(cluster, "peer", "--prefetch", "all")
        peer.wait_for_generation(generation)
        wait_until(lambda: peer.format_blob_path(content).exists() and not peer.get_status()["starting"], "file stored", 60)
        for server in cluster.origin, *cluster.trackers:
            server.kill_process()
        if not IS_CONTROL:
            peer.pause_process()
            time.sleep(SUSPENSION_S)
            peer.process.send_signal(signal.SIGCONT)
            wait_until(lambda: "after a suspension" in peer.log_path.read_text(), "resume detected", 60)
        status_code, _ = peer.request_path(PATH)
        return status_code == 200, f"the stored file got status {status_code}"


run_check(check_promise)
