#!/usr/bin/env python3
"""C2, C7: a publish that is repeated after a failed sync leaves an intact .pkgswarm/ on the archive's disk.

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

from lib.cluster import run_command, wait_until
from lib.operations import format_output, is_reached, run_scenario
from lib.store import ThinDisk


def is_intact(object_path):
    try:
        content = object_path.read_bytes()
    except OSError as error:
        print(object_path.name, error)
        return False
    return hashlib.sha256(content).hexdigest() == object_path.name


def check_promise(swarm):
    with ThinDisk(swarm.directory / "disk", 64 << 20) as disk:
        swarm.archive_directory = disk.mount_directory / "archive"
        swarm.start_servers(origin_arguments=("--delta-threads", "0"))
        swarm.publish_archive([("hello", "1", 600_000)])
        for version in range(2, 12):  # The objects may get blocks that are still provisioned.
            swarm.write_archive([("hello", str(version), 600_000)])
            disk.discard_free_blocks()
            if not IS_CONTROL:
                disk.exhaust_pool()
            result = swarm.origin.try_command("publish", swarm.archive_directory)
            print(format_output(result))
            if not IS_CONTROL:
                disk.extend_pool()
            if result.returncode != 0:
                break
        if "--restart" in sys.argv:
            swarm.origin.stop_process()
            swarm.origin.start_process()
        wait_until(lambda: swarm.publish_archive(synchronizes_mirror=False), "a repeated publish succeeds")
        wait_until(lambda: run_command("sync", "-f", disk.mount_directory) == "", "the file system is synced")
        object_paths = [path for path in swarm.archive_directory.glob(".pkgswarm/objects/**/*") if path.is_file()]
        for path in object_paths:
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        generation = swarm.publish_archive(synchronizes_mirror=False)
        object_paths = [path for path in object_paths if path.exists()]
        damaged_count = sum(not is_intact(path) for path in object_paths)
        swarm.mirror.directory = swarm.archive_directory
        for daemon in swarm.daemons:
            daemon.kill_process()
        peer = swarm.start_peer()
        has_generation = is_reached(lambda: peer.get_status()["generation"] == generation, 20)
        return has_generation and not damaged_count, (
            f"{damaged_count} of {len(object_paths)} objects are damaged; the peer has generation {peer.get_status()['generation']} of {generation}")


run_scenario(check_promise)
