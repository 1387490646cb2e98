#!/usr/bin/env python3
"""`withdraw` also withdraws a delta that no generation has yet, and `--undo` restores it.

Trigger: a package is withdrawn after its late delta was published and used.
Expected: the peer and the origin delete the delta. After the undo, another peer uses it. In the control the publish waits for the delta.
"""
from lib import IS_CONTROL

import contextlib

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.delta import DELTA_TIMEOUT_ARGUMENTS, list_stored_segments, pause_workers, publish_packages, read_exported_delta, wait_for_builds
from lib.package import build_version, install_packages


def check_promise():
    with start_cluster(origin_arguments=DELTA_TIMEOUT_ARGUMENTS if IS_CONTROL else (), has_mirror=True) as cluster:
        origin = cluster.origin
        old_package, new_package = (build_version(cluster.directory, "example", version, 2_000_000, 30_000) for version in "12")
        status_path = install_packages(cluster.directory / "root", [old_package])
        publish_packages(cluster, [old_package])
        with contextlib.nullcontext() if IS_CONTROL else pause_workers(origin):
            generation = publish_packages(cluster, [new_package])["generation"]
        wait_for_builds(origin)
        [delta_path] = [*cluster.archive_directory.glob(f".pkgswarm/deltas/*-{'[0-9a-f]' * 16}"), *origin.state_directory.glob(f"deltas/*-{old_package.sha256}")]
        delta = read_exported_delta(delta_path)

        def start_rebuilding_peer():
            peer = cluster.start_peer("--deltas", "always", "--dpkg-status", status_path)
            peer.wait_for_generation(generation)
            if peer.fetch_response(new_package.archive_path)[0] == 200 and peer.get_status()["bytes_rebuilt"]:
                return peer
            return peer.kill_process()

        nodes = [origin, start_rebuilding_peer()]
        paths = [node.format_blob_path(segment) for node in nodes for segment in list_stored_segments(node, delta)]
        origin.run_command("withdraw", new_package.archive_path)
        is_deleted = try_wait_until(lambda: not any(path.exists() for path in paths), 30)
        origin.run_command("withdraw", "--undo", new_package.archive_path)
        is_restored = try_wait_until(start_rebuilding_peer, 60)
        withdrawn = origin.get_roster().get("withdrawn", [])
        return is_deleted and is_restored and not withdrawn, f"deleted: {is_deleted}; restored: {is_restored}; still withdrawn: {withdrawn}"


run_check(check_promise)
