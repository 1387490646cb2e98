#!/usr/bin/env python3
"""P5, BR7: a mirror without working Range support is used, as stock apt uses it.

Trigger: the origin is down. The current mirror serves requests without Range, and answers the others for packages with 403.
With --server-error it answers 500, and with --no-content-range 206 without that header.
Expected: status 200. The control's mirror answers 416.
"""
# variants: --server-error --no-content-range
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.cluster import start_cluster

PATH = "pool/hello_1_all.deb"
STATUS = 416 if IS_CONTROL else 500 if "--server-error" in sys.argv else 206 if "--no-content-range" in sys.argv else 403


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        generation, peer = cluster.publish_suite([("hello", "1", 2_000_000)]), cluster.start_peer()
        peer.wait_for_generation(generation)
        content = (cluster.archive_directory / PATH).read_bytes()

        def intercept_request(handler):
            if handler.archive_path != PATH or "Range" not in handler.headers:
                return False
            first, last = handler.headers["Range"].removeprefix("bytes=").split("-")
            return handler.send_content(STATUS, content[int(first):int(last or len(content)) + 1] if STATUS == 206 else b"")

        cluster.mirror.intercept = intercept_request
        cluster.origin.kill_process()
        status, _ = peer.request_path(PATH)
        return status == 200, f"status: expected 200, actual {status}"


run_check(check_promise)
