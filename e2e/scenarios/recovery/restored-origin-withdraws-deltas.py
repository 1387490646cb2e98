#!/usr/bin/env python3
"""`withdraw` also withdraws a file's deltas, which contain its new bytes.

Trigger: the origin is restored while the trackers are stopped, so it has no index yet. A package is withdrawn by its
hash. The trackers start again, and the archive is published.
Expected: a replica deletes the package's delta. With --control the origin keeps its disk.
"""

from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.delta import DELTA_TIMEOUT_ARGUMENTS, publish_packages
from lib.package import build_version


def check_promise():
    with start_cluster([], DELTA_TIMEOUT_ARGUMENTS) as cluster:
        for version in "1", "2":
            package = build_version(cluster.directory, "example", version, 200_000, 10_000)
            result = publish_packages(cluster, [package])
        replica = cluster.spawn_peer("--prefetch", "all")
        replica.wait_for_generation(result["generation"])
        segment_paths = [replica.state_directory / "store/blobs" / file["sha256"]
                         for path, file in replica.list_files().items() if path.startswith(".pkgswarm/deltas/")]
        assert segment_paths and all(path.stat().st_size > 0 for path in segment_paths)

        for tracker in cluster.trackers:
            tracker.kill_process()
        if not IS_CONTROL:
            cluster.restore_origin(cluster.back_up_origin())
        cluster.origin.run_command("withdraw", package.sha256)
        for tracker in cluster.trackers:
            tracker.spawn_process()
        cluster.wait_for_voters()
        replica.wait_for_generation(cluster.publish_once()["generation"])
        assert replica.fetch_response(package.archive_path, timeout_s=60)[0] == 404
        is_deleted = try_wait_until(lambda: not any(path.exists() for path in segment_paths), 15)
        return is_deleted, f"the replica refuses the package, and has {'deleted' if is_deleted else 'kept'} its delta"


run_check(check_promise)
