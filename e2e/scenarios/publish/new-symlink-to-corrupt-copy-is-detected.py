#!/usr/bin/env python3
"""Stored content that a publish adds again is verified before the acknowledgement.

Trigger: the stored copy of a live package is corrupt, and the next generation adds a symlink to that package.
Control: it adds a copy of the package.
Expected: the origin serves the new path without the archive directory.
"""

from lib import IS_CONTROL

import http.client
import time

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import remove_tree

PACKAGE_PATH, ADDED_PATH = "pool/hello_1.0_all.deb", "pool/hello-latest.deb"


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 200_000)])
        content = (cluster.archive_directory / PACKAGE_PATH).read_bytes()
        time.sleep(3)  # The hash cache omits a file that has just changed.
        cluster.publish_once()
        cluster.origin.corrupt_stored_copy(content)
        if IS_CONTROL:
            cluster.write_file(ADDED_PATH, content)
        else:
            (cluster.archive_directory / ADDED_PATH).symlink_to("hello_1.0_all.deb")
        generation = cluster.publish_once()["generation"]
        remove_tree(cluster.archive_directory)
        try:
            is_intact = cluster.origin.fetch_response(ADDED_PATH, timeout_s=60) == (200, content)
        except http.client.HTTPException:
            is_intact = False
        return is_intact, f"generation {generation} acknowledged; the origin serves {ADDED_PATH} intact: {is_intact}"


run_check(check_promise)
