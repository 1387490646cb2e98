#!/usr/bin/env python3
"""A peer refuses the export directory of another running peer.

Trigger: a second peer gets the first one's export directory. The control stops the first peer before.
"""

from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/a_1_all.deb", b"a")
        first = cluster.spawn_exporter(name="first")
        first.wait_for_export(cluster.publish_archive())
        if IS_CONTROL:
            first.stop_process()
        second = cluster.spawn_peer("--prefetch", "all", "--export-directory", first.export_directory, name="second")
        has_exited = try_wait_until(lambda: second.process.poll() is not None, 10)
        return has_exited != IS_CONTROL, f"the second peer has exited: {has_exited}"


run_check(check_promise)
