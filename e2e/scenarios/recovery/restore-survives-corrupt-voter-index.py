#!/usr/bin/env python3
"""An acknowledged index is at a tracker majority, and a backup restores an origin that can publish.

Trigger: one bit of each index object of the only voter flips. `publish --verify` then acknowledges the unchanged
archive. The origin is restored on an empty disk, while the archive and a mirror have every index object.
Expected: the next publish succeeds. With --control no bit flips.
"""

from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url], tracker_count=1) as cluster:
        mirror.directory = cluster.archive_directory
        cluster.write_file("pool/first_1_all.deb", generate_content("first", 10_000))
        cluster.publish_archive()
        object_paths = list(cluster.trackers[0].state_directory.rglob("index-objects/*"))
        assert object_paths
        for path in [] if IS_CONTROL else object_paths:
            content = path.read_bytes()
            path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
        cluster.publish_once("--verify")

        cluster.restore_origin(cluster.back_up_origin())
        cluster.write_file("pool/second_1_all.deb", generate_content("second", 10_000))
        for _ in range(3):
            if (result := cluster.try_publish()).returncode == 0:
                return True, "the restored origin published"
        return False, f"3 publishes failed, with {len(object_paths)} corrupt objects: {' '.join(result.stderr.split())}"


run_check(check_promise)
