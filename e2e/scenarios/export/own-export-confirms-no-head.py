#!/usr/bin/env python3
"""P6: a peer that cannot confirm that its generation is current does not answer for the release file.

Trigger: an exporting peer misses a publish, and reaches only the roster's mirror that serves its own export.
Expected: its gateway refuses the release file. In the control, that mirror serves nothing.
With --copy, the mirror serves a copy of the export. With --independent, it serves the origin's archive and the peer misses
no publish, so the gateway answers.
"""
# variants: --copy --independent
from lib import IS_CONTROL

import shutil
import sys

from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url], tracker_count=1) as cluster:
        exporter = cluster.start_exporter()
        exporter.wait_for_export(cluster.publish_suite([("hello", "1", 5000)]))
        exporter.stop_process()
        is_independent = "--independent" in sys.argv and not IS_CONTROL
        if not is_independent:
            cluster.publish_suite([("hello", "2", 5000)])
        for server in cluster.servers:
            server.stop_process()
        mirror.directory = None if IS_CONTROL else exporter.export_directory
        if is_independent:
            mirror.directory = cluster.archive_directory
        elif "--copy" in sys.argv and not IS_CONTROL:
            mirror.directory = shutil.copytree(exporter.export_directory, cluster.directory / "copy")
        expected = 200 if is_independent else 503
        status_code = exporter.start_process().fetch_response("dists/stable/Release")[0]
        return status_code == expected, f"status code: expected {expected}, actual {status_code}"


run_check(check_promise)
