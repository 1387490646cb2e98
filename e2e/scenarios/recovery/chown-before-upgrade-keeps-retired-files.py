#!/usr/bin/env python3
"""A peer of the previous release keeps retired packages for 32 generations.

Trigger: while an exporting peer of that release is stopped, the servers are upgraded from it together. The operator runs
"chown -R" on the origin's state directory before it starts again. Nothing is restored or lost.
Expected: one generation after its retirement, the export of the returned peer still has a package.
The control omits the chown.
"""
# slow
from lib import IS_CONTROL
import os
import time
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.process import run_command

PATH = "pool/hello_1_all.deb"
# The collection follows a switch within a minute, plus jitter.
COLLECTION_TIMEOUT_S = 80


def check_promise():
    with create_cluster() as cluster:
        current_binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_RELEASED_BINARY"]
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        replica, generations = cluster.start_exporter(), []
        for version in "1", "2":
            generations.append(cluster.publish_suite([("hello", version, 5000)]))
            replica.wait_for_status("exported_generation", generations[-1], 60)
        replica.stop_process()
        for server in cluster.origin, *cluster.trackers:
            server.stop_process()
            server.binary_path = current_binary_path
        # The origin compares the inodes' change times with the time of its head, in whole seconds.
        time.sleep(2)
        if not IS_CONTROL:
            run_command("chown", "-R", f"{os.getuid()}:{os.getgid()}", cluster.origin.state_directory)
        cluster.start_servers()
        generations.append(cluster.publish_suite([("hello", "3", 5000)]))
        replica.start_process().wait_for_status("exported_generation", generations[-1], 60)
        is_deleted = try_wait_until(lambda: not (replica.export_directory / PATH).exists(), COLLECTION_TIMEOUT_S)
        return not is_deleted, (f"after generations {generations} the export of the previous release "
                                f"{'lacks' if is_deleted else 'has'} a package that generation 2 retired")


run_check(check_promise)
