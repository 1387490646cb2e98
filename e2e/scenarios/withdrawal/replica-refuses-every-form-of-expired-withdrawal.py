#!/usr/bin/env python3
"""HW1: a replica that has missed a withdrawal and its expiry serves the file neither by path nor by hash.

Trigger: a replica is stopped while a package is withdrawn, leaves the archive, passes its retention and expires.
With --same-generation, it has seen every publish, and misses only the withdrawal and its expiry. With --many-changes, 600 further
withdrawals follow.
Expected: the replica never serves that package after its start, and serves one that the origin retains. The control omits the expiry.
"""
# variants: --same-generation --many-changes
from lib import IS_CONTROL

import sys

from lib.archive import compute_hash, generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.replica import list_unserved_paths, wait_for_copies

PATH = "pool/main/harmful_1_amd64.deb"
SEES_PUBLISHES = "--same-generation" in sys.argv or "--many-changes" in sys.argv


def check_promise():
    with start_cluster(replica_count=2, origin_arguments=["--retained-generations", "3"]) as cluster:
        origin, replica = cluster.origin, cluster.replicas[0]
        content = generate_content(PATH, 50_000)
        content_hash = compute_hash(content)
        cluster.write_file(PATH, content)
        cluster.write_file("pool/main/other_1_amd64.deb", b"other")
        replica.wait_for_generation(cluster.publish_archive())
        wait_for_copies(cluster, 3)
        if not SEES_PUBLISHES:
            replica.stop_process()
            origin.run_command("withdraw", PATH)
        (cluster.archive_directory / PATH).unlink()
        paths = [f"pool/main/hello_{version}_amd64.deb" for version in range(6)]
        for version, path in enumerate(paths):
            (cluster.archive_directory / paths[version - 1]).unlink(missing_ok=True)
            cluster.write_file(path, generate_content(path, 1000))
            generation = cluster.publish_archive()
        if SEES_PUBLISHES:
            replica.wait_for_generation(generation)
            replica.stop_process()
            origin.run_command("withdraw", content_hash)
        if not IS_CONTROL:
            wait_until(lambda: origin.try_command("withdraw", "--expire", content_hash).returncode == 0, "expiry", 70)
        if "--many-changes" in sys.argv:
            origin.run_command("withdraw", *(compute_hash(str(number).encode()) for number in range(600)))
        replica.start_process()
        forms = {PATH: content, f".pkgswarm/objects/{content_hash[:2]}/{content_hash}": content}
        served_paths = set()

        def is_retained_file_served():
            served_paths.update(set(forms) - set(list_unserved_paths(replica, forms)))
            return not list_unserved_paths(replica, {paths[-2]: generate_content(paths[-2], 1000)})

        wait_until(is_retained_file_served, "the replica serves the retained package", 60)
        replica.wait_for_generation(generation)
        is_retained_file_served()
        return not served_paths, f"paths that the replica has served: expected none, actual {sorted(served_paths)}"


run_check(check_promise)
