#!/usr/bin/env python3
"""P5, BR7: without a peer or a content server, a peer gets a file from a mirror that serves it to stock apt.

Trigger: the origin is down. The only mirror is current and serves each plain GET, but answers a request with Range with 416
(variant: 501). Stock apt sends no Range for a new file.
Expected: status 200 for a package of 5 kB. The control's mirror ignores Range instead.
"""
# variants: --not-implemented
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.cluster import start_cluster

REFUSAL_STATUS = 501 if "--not-implemented" in sys.argv else 416


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        cluster.mirror.supports_range = False
        cluster.mirror.intercept = lambda handler: not IS_CONTROL and "Range" in handler.headers and handler.send_content(REFUSAL_STATUS, b"")
        generation, peer = cluster.publish_suite([("hello", "1", 5000)]), cluster.start_peer()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()
        status, _ = peer.request_path("pool/hello_1_all.deb")
        return status == 200, f"status: expected 200, actual {status}"


run_check(check_promise)
