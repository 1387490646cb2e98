#!/usr/bin/env python3
"""A replica's status counts what its own address has sent.

Trigger: a client downloads 5 MB from the replica's roster address.
Expected: "Uploaded" in the summary is not 0 B. The control downloads from the origin, and expects no such upload.
"""
from lib import IS_CONTROL

import re

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.replica import list_unserved_paths, publish_version, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        files, replica = publish_version(cluster, 1, 5_000_000), cluster.replicas[0]
        wait_for_copies(cluster, 3)
        assert not list_unserved_paths(cluster.origin if IS_CONTROL else replica, files)

        def read_uploaded():
            return re.search(r"Uploaded\W+(.+?) of files", replica.run_command("status"))[1]

        has_uploaded = bool(try_wait_until(lambda: read_uploaded().endswith("MB"), 10))
        return has_uploaded != IS_CONTROL, f"uploaded: {read_uploaded()}"


run_check(check_promise)
