#!/usr/bin/env python3
"""A peer of the previous release keeps retired packages for 32 generations.

Trigger: while an exporting peer of that release is stopped, the only voter loses its disk and the origin restarts and publishes.
Expected: one generation after its retirement, the export of the returned peer still has a package.
The control keeps the voter's disk.
"""
# slow
from lib import IS_CONTROL
import os
import shutil
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

PATH = "pool/hello_1_all.deb"
# The collection follows a switch within a minute, plus jitter.
COLLECTION_TIMEOUT_S = 80


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, tracker_count=1, origin_arguments=("--delta-threads", "0"))
        replica, generations = cluster.start_exporter(binary_path=os.environ["PKGSWARM_RELEASED_BINARY"]), []
        for version in "1", "2":
            generations.append(cluster.publish_suite([("hello", version, 5000)]))
            replica.wait_for_status("exported_generation", generations[-1], 60)
        for daemon in replica, cluster.origin, *cluster.trackers:
            daemon.stop_process()
        if not IS_CONTROL:
            shutil.rmtree(cluster.trackers[0].state_directory)
        cluster.start_servers()
        generations.append(cluster.publish_suite([("hello", "3", 5000)]))
        replica.start_process().wait_for_status("exported_generation", generations[-1], 60)
        is_deleted = try_wait_until(lambda: not (replica.export_directory / PATH).exists(), COLLECTION_TIMEOUT_S)
        return not is_deleted, (f"after generations {generations} the export of the previous release "
                                f"{'lacks' if is_deleted else 'has'} a package that generation 2 retired")


run_check(check_promise)
