#!/usr/bin/env python3
"""P6: a peer that cannot confirm that its generation is current does not answer for the release file.

Trigger: an exporting peer misses a publish, and reaches only the roster's mirror that serves its own export.
Expected: its gateway refuses the release file. In the control, that mirror serves nothing.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url], tracker_count=1) as cluster:
        exporter = cluster.start_exporter()
        exporter.wait_for_export(cluster.publish_suite([("hello", "1", 5000)]))
        exporter.stop_process()
        cluster.publish_suite([("hello", "2", 5000)])
        for server in cluster.servers:
            server.stop_process()
        mirror.directory = None if IS_CONTROL else exporter.export_directory
        status_code = exporter.start_process().fetch_response("dists/stable/Release")[0]
        return status_code == 503, f"status code: expected 503, actual {status_code}"


run_check(check_promise)
