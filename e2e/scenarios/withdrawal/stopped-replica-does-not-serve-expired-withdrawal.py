#!/usr/bin/env python3
"""A replica that has missed a withdrawal and its expiry does not serve the file.

Trigger: a replica is stopped while a package is withdrawn, leaves the archive, passes its retention and expires.
Expected: once the replica has caught up, it refuses that package, and serves one that the origin still retains.
The control omits the expiry.
"""
from lib import IS_CONTROL

from lib.archive import compute_hash
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.replica import list_unserved_paths, publish_version, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2, origin_arguments=["--retained-generations", "3"]) as cluster:
        origin, replica = cluster.origin, cluster.replicas[0]
        files = []

        def replace_version():
            for path in cluster.archive_directory.glob("pool/*"):
                path.unlink()
            files.append(publish_version(cluster, len(files)))

        replace_version()
        wait_for_copies(cluster, 3)
        replica.wait_for_generation(cluster.first_generation)
        replica.stop_process()
        (path, content), = files[0].items()
        origin.run_command("withdraw", path)
        for _ in range(6):
            replace_version()
        if not IS_CONTROL:
            wait_until(lambda: origin.try_command("withdraw", "--expire", compute_hash(content)).returncode == 0, "expiry", 70)
        replica.start_process()
        replica.wait_for_generation(origin.get_status()["generation"])
        wait_until(lambda: not list_unserved_paths(replica, files[-2]), "the replica serves the retained package", 60)
        is_served = not list_unserved_paths(replica, files[0])
        return not is_served, f"the replica serves the withdrawn package: {is_served}"


run_check(check_promise)
