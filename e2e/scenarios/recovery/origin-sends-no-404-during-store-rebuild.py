#!/usr/bin/env python3
"""An origin that rebuilds its store.db does not deny the files that it has.

Trigger: store.db is truncated while the origin is stopped. Its retired files are requested from its start on.
Expected: each request gets 200, or 503 until the file is hashed. With --control store.db stays intact.
"""

from lib import IS_CONTROL

import collections
import os
import time
import urllib.error
import urllib.request

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import HTTP_CLIENT

PATHS = [f"pool/main/example{index}_1_amd64.deb" for index in range(4)]


def check_promise():
    with start_cluster() as cluster:
        for path in PATHS:
            cluster.write_file(path, generate_content(path, 10_000))
            os.truncate(cluster.archive_directory / path, 256 << 20)
        cluster.publish_once()
        for path in PATHS:
            (cluster.archive_directory / path).unlink()
        cluster.write_file("pool/main/other_1_amd64.deb", generate_content("other", 10_000))
        cluster.publish_once()

        cluster.origin.stop_process()
        if not IS_CONTROL:
            os.truncate(cluster.origin.state_directory / "store/store.db", 100)
        cluster.origin.spawn_process()
        status_counts, start_time = collections.Counter(), time.monotonic()

        def is_served(path):
            try:
                status_code = HTTP_CLIENT.open(urllib.request.Request(f"http://{cluster.origin.http_address}/{path}", method="HEAD")).status
            except urllib.error.HTTPError as error:
                status_code = error.code
            status_counts[status_code] += 1
            return status_code == 200

        wait_until(lambda: all([is_served(path) for path in PATHS]), "the origin serves every file", 60)
        return not status_counts[404], f"every file was served after {time.monotonic() - start_time:.1f} s; counts by status: {dict(status_counts)}"


run_check(check_promise)
