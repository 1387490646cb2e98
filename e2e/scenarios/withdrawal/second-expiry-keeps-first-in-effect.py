#!/usr/bin/env python3
"""HW1: a later expiry does not undo an earlier one.

Trigger: a replica is stopped while an arm64 package is withdrawn, passes its retention and expires. It returns, and refuses the
package. The origin restarts with the default retention instead of 3 generations, and an unrelated withdrawal expires.
With --restore, the origin keeps its retention, and is restored from its three files instead.
Expected: no server delivers the package. The control omits the second expiry.
"""
# variants: --restore
from lib import IS_CONTROL

import sys
import time

from lib.archive import MultiArchitectureArchive, compute_hash
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.replica import list_unserved_paths, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2, origin_arguments=["--retained-generations", "3"]) as cluster:
        origin, replica = cluster.origin, cluster.replicas[0]

        def expire_withdrawal(content_hash):
            wait_until(lambda: origin.try_command("withdraw", "--expire", content_hash).returncode == 0, "expiry", 70)

        archive = MultiArchitectureArchive(cluster.archive_directory)
        path = archive.add_package("harmful", 1, "arm64", 50_000)
        archive.add_package("hello", 0)
        replica.wait_for_generation(cluster.publish_changes(archive))
        content = (cluster.archive_directory / path).read_bytes()
        wait_for_copies(cluster, 3)
        replica.stop_process()
        origin.run_command("withdraw", path)
        archive.remove_package(path)
        archive.add_package("harmful", 2, "arm64")
        for version in range(1, 8):
            archive.add_package("hello", version)
            generation = cluster.publish_changes(archive)
        expire_withdrawal(compute_hash(content))
        replica.start_process().wait_for_generation(generation)
        assert list_unserved_paths(replica, {path: content}), "the first expiry has no effect"
        if "--restore" in sys.argv:
            cluster.restore_origin(cluster.back_up_origin())
        else:
            origin.stop_process()
            origin.arguments = ()
            origin.start_process()
        cluster.publish_archive()
        origin.run_command("withdraw", compute_hash(b"unrelated"))
        if not IS_CONTROL:
            expire_withdrawal(compute_hash(b"unrelated"))
        time.sleep(4)  # The replicas apply the expiry meanwhile.
        names = [node.name for node in [origin, *cluster.replicas] if not list_unserved_paths(node, {path: content})]
        return not names, f"servers that deliver the withdrawn package: expected none, actual {names}"


run_check(check_promise)
