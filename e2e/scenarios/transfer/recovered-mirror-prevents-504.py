#!/usr/bin/env python3
"""A late first piece sends apt to its mirror only if the peer reaches no mirror now.

Trigger: a peer starts before its mirror has the archive. After the mirror's synchronization, each package takes 2 s to start.
Expected: a request of the apt method with a timeout of 0.8 s gets 200. In the control the mirror is synchronized first.
"""
from lib import IS_CONTROL

import hashlib
import time

from lib.check import run_check
from lib.cluster import start_cluster

PATH = "pool/hello_1_all.deb"


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        generation = cluster.publish_suite([("hello", "1", 5000)], synchronizes_mirror=IS_CONTROL)
        peer = cluster.start_peer()
        peer.wait_for_generation(generation)
        time.sleep(1)
        cluster.synchronize_mirror()
        cluster.mirror.intercept = lambda handler: PATH in handler.path and time.sleep(2)
        content_hash = hashlib.sha256((cluster.archive_directory / PATH).read_bytes()).hexdigest()
        status, _ = peer.fetch_response(f"-/apt/{PATH}?sha256={content_hash}&timeout=800ms")
        return status == 200, f"status: expected 200, actual {status}"


run_check(check_promise)
