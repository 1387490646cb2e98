#!/usr/bin/env python3
"""A delta that ends after its publish reaches the peers without a new head, and a client never waits for it.

Trigger: the build is paused during the publish and a first request, and then ends.
Expected: that request gets the whole package, and a later peer rebuilds it in the same generation. The next publish, which
replaces the package again, gives the delta to the mirror. In the control the publish waits for the delta.
With --restarts, the origin and the trackers are killed after the build. With --rotation, the signing key changes too.
With --lost-copy, the origin's stored copy is corrupt. With --replicas, the origin is destroyed after the build.
"""
# variants: --restarts --rotation --lost-copy --replicas
from lib import IS_CONTROL

import contextlib
import sys

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.delta import DELTA_TIMEOUT_ARGUMENTS, list_stored_segments, pause_workers, publish_packages, wait_for_builds
from lib.package import build_version, install_packages

PACKAGE_SIZE = 2_000_000


def check_promise():
    with start_cluster(origin_arguments=DELTA_TIMEOUT_ARGUMENTS if IS_CONTROL else (), has_mirror=True,
                       replica_count=2 if "--replicas" in sys.argv else 0) as cluster:
        origin = cluster.origin
        packages = [build_version(cluster.directory, "example", version, PACKAGE_SIZE, 30_000) for version in "123"]
        status_path = install_packages(cluster.directory / "root", packages[:1])

        def is_rebuilt(package, generation):
            peer = cluster.start_peer("--deltas", "always", "--dpkg-status", status_path)
            peer.wait_for_generation(generation)
            assert peer.fetch_file(package.archive_path) == package.file_path.read_bytes()
            byte_count = peer.count_downloaded_bytes()
            peer.kill_process()
            return byte_count < PACKAGE_SIZE // 2

        publish_packages(cluster, packages[:1])
        with contextlib.nullcontext() if IS_CONTROL else pause_workers(origin):
            result = publish_packages(cluster, packages[1:2])
            generation = result["generation"]
            assert result["pending_delta_count"] == int(not IS_CONTROL), result
            assert is_rebuilt(packages[1], generation) == IS_CONTROL
        wait_for_builds(origin)
        cluster.synchronize_mirror()
        if "--restarts" in sys.argv:
            for server in cluster.servers:
                server.restart_process()
        if "--rotation" in sys.argv:
            origin.stop_process()
            cluster.rotate_key().check_returncode()
            origin.start_process()
        if "--lost-copy" in sys.argv and not IS_CONTROL:
            delta = (origin.state_directory / f"deltas/{packages[1].sha256}-{packages[0].sha256}").read_bytes()
            for segment in list_stored_segments(origin, delta):
                origin.corrupt_stored_copy(segment)
        if "--replicas" in sys.argv:
            wait_until(lambda: is_rebuilt(packages[1], generation), "the trackers have the delta", 60)
            origin.kill_process()
            return is_rebuilt(packages[1], generation), "a peer needs the delta, and the origin is down"
        # A restarted server needs a moment, and the origin finds a corrupt copy only when it reads it.
        if len(sys.argv) > 1:
            wait_until(lambda: is_rebuilt(packages[1], generation), "the delta is available again", 60)
        observed = {"late delta used": is_rebuilt(packages[1], generation),
                    "same generation": all(server.get_status()["generation"] == generation for server in cluster.servers)}

        # An empty result keeps the origin from building the direct delta.
        (origin.state_directory / f"deltas/{packages[2].sha256}-{packages[0].sha256}").touch()
        origin.run_command("prepare-deltas", packages[2].file_path)
        generation = publish_packages(cluster, packages[2:])["generation"]
        cluster.synchronize_mirror()
        origin.kill_process()
        observed["chain from the mirror used"] = is_rebuilt(packages[2], generation)
        return all(observed.values()), str(observed)


run_check(check_promise)
