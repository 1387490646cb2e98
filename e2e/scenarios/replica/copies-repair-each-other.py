#!/usr/bin/env python3
"""P4: the origin and the replicas repair each other.

Trigger: of three retired files that no archive or mirror has, the first is corrupt at the origin and at one replica,
the second is deleted at both replicas, and the third is withdrawn and restored while it is live.
Expected: after the origin's scrub and the replica's `verify`, all three servers have intact copies again.
"""

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.replica import list_unstored_paths, publish_version, wait_for_copies


def check_promise():
    with start_cluster(replica_count=2, origin_arguments=["--scrub-interval=1s"]) as cluster:
        servers = [cluster.origin, *cluster.replicas]
        files = publish_version(cluster, 1) | publish_version(cluster, 2) | publish_version(cluster, 3)
        corrupt, deleted, withdrawn = files.values()
        wait_for_copies(cluster, 3)
        cluster.origin.run_command("withdraw", "pool/hello_3_all.deb")
        if not try_wait_until(lambda: not any(server.format_blob_path(withdrawn).exists() for server in servers), 30):
            return False, "a server keeps the withdrawn file"
        cluster.origin.run_command("withdraw", "--undo", "pool/hello_3_all.deb")
        files |= publish_version(cluster, 4)
        for server in servers[:2]:
            server.corrupt_stored_copy(corrupt)
        for replica in cluster.replicas:
            replica.format_blob_path(deleted).unlink()
        cluster.replicas[0].run_command("verify")

        def list_damage():
            return {server.name: paths for server in servers if (paths := list_unstored_paths(server, files))}

        try_wait_until(lambda: not list_damage(), 60)
        return not list_damage(), f"damaged or missing: {list_damage()}"


run_check(check_promise)
