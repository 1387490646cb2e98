#!/usr/bin/env python3
"""A request for a file that the peer cannot read ends with 503 or a closed connection.

Trigger: the file system of the peer's state directory fails, so that reads and renames return EIO. A client then
requests a stored package, and disconnects after 5 s at most.
Expected: the request ends, the log stops growing afterward, and SIGTERM stops the peer.
With --control the file system does not fail.
"""

from lib import IS_CONTROL

import fcntl
import http.client
import os
import struct
import subprocess
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import EXT4_GOING_FLAGS_NOLOGFLUSH, EXT4_IOC_SHUTDOWN, Disk

PATH = "pool/main/example_1_amd64.deb"


def check_promise():
    with start_cluster(tracker_count=1) as cluster, Disk(cluster.directory / "peer", 256 << 20) as disk:
        content = cluster.write_file(PATH, generate_content(PATH, 100_000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer("--min-free-space", "1", name="peer")
        peer.wait_for_generation(generation)
        assert peer.fetch_file(PATH) == content

        if not IS_CONTROL:
            descriptor = os.open(disk.mount_directory, os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
        try:
            result = f"got status {peer.fetch_response(PATH, 5)[0]}"
        except TimeoutError:
            result = "got no answer"
        except (OSError, http.client.HTTPException):
            result = "was closed"
        time.sleep(2)
        earlier_size = peer.log_path.stat().st_size
        time.sleep(1)
        logged_bytes = peer.log_path.stat().st_size - earlier_size
        peer.process.terminate()
        try:
            peer.process.wait(25)
        except subprocess.TimeoutExpired:
            pass
        is_stopped = peer.process.poll() is not None
        return logged_bytes < 10_000 and is_stopped, (
            f"the request {result}; after the disconnect the peer logs {logged_bytes} bytes per second, "
            f"and SIGTERM {'stops' if is_stopped else 'does not stop'} it")


run_check(check_promise)
