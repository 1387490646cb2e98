#!/usr/bin/env python3
"""The roster's origin does not answer 404 for a package that a second origin with its key has published.

Trigger: a client requests another file from the first origin just before the publish, and the new package right after it.
Expected: 200 or 503 in each of 10 rounds. The control omits the earlier request.
"""
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.network import allocate_address
from lib.node import Node


def check_promise():
    with start_cluster() as cluster:
        cluster.publish_suite([("hello", "0", 1000)])
        second = Node(cluster, "origin2", "origin", allocate_address())
        second.restore_backup(cluster.origin.create_backup("backup", ["swarm.toml", "signing.key", "state"]))
        second.start_process().run_command("publish", cluster.archive_directory)
        statuses = []
        for version in range(1, 11):
            time.sleep(2)
            cluster.write_archive([("hello", str(version), 1000)])
            if not IS_CONTROL:
                cluster.origin.fetch_response("pool/hello_0_all.deb")
            second.run_command("publish", cluster.archive_directory)
            statuses.append(cluster.origin.fetch_response(f"pool/hello_{version}_all.deb")[0])
        return 404 not in statuses, f"statuses of the acknowledged packages: {statuses}"


run_check(check_promise)
