#!/usr/bin/env python3
"""An export gets the index objects with which peers follow generations through it.

Trigger: the replica's only source, a mirror, lacks one index object while the replica switches, and gets it 15 s later.
The control's mirror has every object.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        for counter in range(200):
            cluster.write_file(f"pool/p{counter}_1_all.deb", str(counter).encode())
        for counter in range(3):
            cluster.write_file("trace", str(counter).encode())
            generation = cluster.publish_archive()
        for server in (cluster.origin, *cluster.trackers):
            server.kill_process()
        mirror.directory = cluster.archive_directory

        def list_paths(replica):
            return {str(path.relative_to(replica.export_directory)) for path in replica.export_directory.glob(".pkgswarm/**/*")}

        reference = cluster.spawn_exporter("--sharing", "off", name="reference")
        reference.wait_for_export(generation)
        reference.stop_process()
        expected_paths = list_paths(reference)
        # A replica without a generation loads the snapshot first, and the objects that it does not need last.
        missing_path = [request.path for request in mirror.requests if request.method == "GET" and request.path in expected_paths - {".pkgswarm/state"}][-1]
        mirror.intercept = lambda handler: not IS_CONTROL and handler.archive_path == missing_path and handler.send_content(404, b"")
        replica = cluster.spawn_exporter(name="replica")
        replica.wait_for_export(generation)
        assert (missing_path in list_paths(replica)) == IS_CONTROL
        time.sleep(15)
        mirror.intercept = lambda handler: False
        is_complete = try_wait_until(lambda: list_paths(replica) >= expected_paths, 90, 1)
        return is_complete, f"the export lacks {expected_paths - list_paths(replica)}"


run_check(check_promise)
