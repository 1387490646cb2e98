#!/usr/bin/env python3
"""P6: a lagging mirror is asked "once for each file, with a unique query and Cache-Control: no-store".

Trigger: the origin is down, a client waits for a new package, and the lagging mirror answers HEAD with 405.
Expected: no request for the missing package has apt's cache key, because a CDN would keep the 404 for stock apt.
The control's mirror supports HEAD.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster

PATH = "pool/hello_2_all.deb"


def check_promise():
    with start_cluster(has_mirror=True, origin_arguments=("--delta-threads", "0")) as cluster:
        cluster.publish_suite([("hello", "1", 5000)])
        peer, targets = cluster.start_peer(), []
        peer.wait_for_generation(cluster.publish_suite([("hello", "2", 5000)], synchronizes_mirror=False))

        def intercept_request(handler):
            if handler.archive_path == PATH:
                targets.append(handler.path)
            return handler.command == "HEAD" and not IS_CONTROL and handler.send_content(405, b"")

        cluster.mirror.intercept = intercept_request
        cluster.origin.kill_process()
        peer.request_path(PATH)
        cacheable_count = sum("?" not in target for target in targets)
        return cacheable_count == 0, f"requests without a query: expected 0, actual {cacheable_count} of {len(targets)}"


run_check(check_promise)
