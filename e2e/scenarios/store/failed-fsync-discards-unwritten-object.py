#!/usr/bin/env python3
"""A publish that is repeated after a failed sync leaves an intact .pkgswarm/ on the archive's disk.

Trigger: the archive's thin pool is exhausted during a publish. It is extended, and the publish is repeated.
The page cache then loses the objects, and one more publish follows.
Expected: each object has its hash, and a new peer gets the generation from the mirror. The control leaves the pool free.
With --restart, the origin restarts before the repetition.
"""
# variants: --restart
# needs-idle-host
from lib import IS_CONTROL

import hashlib
import os
import sys

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.disk import ThinDisk
from lib.process import format_output, run_command


def is_intact(object_path):
    try:
        content = object_path.read_bytes()
    except OSError as error:
        print(object_path.name, error)
        return False
    return hashlib.sha256(content).hexdigest() == object_path.name


def check_promise():
    with create_cluster() as cluster:
        with ThinDisk(cluster.directory / "disk", 64 << 20) as disk:
            cluster.archive_directory = disk.mount_directory / "archive"
            cluster.start_servers(origin_arguments=("--delta-threads", "0"))
            cluster.publish_suite([("hello", "1", 600_000)])
            for version in range(2, 12):  # The objects may get blocks that are still provisioned.
                cluster.write_archive([("hello", str(version), 600_000)])
                disk.discard_free_blocks()
                if not IS_CONTROL:
                    disk.exhaust_pool()
                result = cluster.origin.try_command("publish", cluster.archive_directory)
                print(format_output(result))
                if not IS_CONTROL:
                    disk.extend_pool()
                if result.returncode != 0:
                    break
            if "--restart" in sys.argv:
                cluster.origin.stop_process()
                cluster.origin.start_process()
            wait_until(lambda: cluster.publish_suite(synchronizes_mirror=False), "a repeated publish succeeds")
            wait_until(lambda: run_command("sync", "-f", disk.mount_directory) == "", "the file system is synced")
            object_paths = [path for path in cluster.archive_directory.glob(".pkgswarm/objects/**/*") if path.is_file()]
            for path in object_paths:
                with open(path, "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            generation = cluster.publish_suite(synchronizes_mirror=False)
            object_paths = [path for path in object_paths if path.exists()]
            damaged_count = sum(not is_intact(path) for path in object_paths)
            cluster.mirror.directory = cluster.archive_directory
            for daemon in cluster.nodes:
                daemon.kill_process()
            peer = cluster.start_peer()
            has_generation = try_wait_until(lambda: peer.get_status()["generation"] == generation, 20)
            return has_generation and not damaged_count, (
                f"{damaged_count} of {len(object_paths)} objects are damaged; the peer has generation {peer.get_status()['generation']} of {generation}")


run_check(check_promise)
