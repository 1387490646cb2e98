#!/usr/bin/env python3
"""D4: `withdraw` also withdraws a file's deltas, which contain its new bytes.

Trigger: the origin is restored while the trackers are stopped, so it has no index yet. A package is withdrawn by its
hash. The trackers start again, and the archive is published.
Expected: a replica deletes the package's delta. With --control the origin keeps its disk.
"""

from lib import IS_CONTROL

from lib.delta import build_version, publish_packages
from lib.publish import fetch_response, run_check, start_server_cluster, wait_until_voting
from lib.store import becomes_true


def check_promise():
    with start_server_cluster() as cluster:
        for version in "1", "2":
            package = build_version(cluster.directory, "example", version, 200_000, 10_000)
            result = publish_packages(cluster, [package])
        replica = cluster.start_peer("--prefetch", "all")
        replica.wait_for_generation(result["generation"])
        delta_path, = (path for path in replica.list_files() if path.startswith(".pkgswarm/deltas/"))
        delta_hash = replica.list_files()[delta_path]["sha256"]

        for tracker in cluster.trackers:
            tracker.kill_process()
        if not IS_CONTROL:
            cluster.restore_origin(cluster.back_up_origin())
        cluster.origin.run_command("withdraw", package.sha256)
        for tracker in cluster.trackers:
            tracker.start_process()
        for tracker in cluster.trackers:
            wait_until_voting(tracker)
        replica.wait_for_generation(cluster.publish_once()["generation"])
        assert fetch_response(replica, package.archive_path)[0] == 404
        is_deleted = becomes_true(lambda: not (replica.state_directory / "store/blobs" / delta_hash).exists(), 15)
        return is_deleted, f"the replica refuses the package, and has {'deleted' if is_deleted else 'kept'} its delta"


run_check(check_promise)
