#!/usr/bin/env python3
"""E3: a peer refuses the export directory of another running peer.

Trigger: a second peer gets the first one's export directory. The control stops the first peer before.
"""

from lib import IS_CONTROL

from lib.cluster import start_cluster
from lib.store import becomes_true, run_check, start_named_peer, start_replica, stop_process, wait_for_export


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/a_1_all.deb", b"a")
        first = start_replica(cluster, "first")
        wait_for_export(first, cluster.publish_archive())
        if IS_CONTROL:
            stop_process(first)
        second = start_named_peer(cluster, "second", "--prefetch", "all", "--export-directory", first.export_directory)
        has_exited = becomes_true(lambda: second.process.poll() is not None, 10)
        return has_exited != IS_CONTROL, f"the second peer has exited: {has_exited}"


run_check(check_promise)
