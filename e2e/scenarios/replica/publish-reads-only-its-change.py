#!/usr/bin/env python3
"""A publish verifies every stored file only while no replica is complete, and a replica repairs a corrupt one.

Trigger: the origin's copy of a large package is corrupt at a publish that adds a small one. The archive is then deleted.
Expected: the publish reads less than the large package, and the origin serves that package from a replica's copy.
In the control the swarm has no replica, so the publish reads the package and replaces the copy.
"""
from lib import IS_CONTROL
import re
import shutil
from pathlib import Path
from lib.archive import compute_hash
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

PATH, SIZE = "pool/large_1_all.deb", 20_000_000


def count_read_bytes(node):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{node.process.pid}/io").read_text())[1])


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, replica_count=0 if IS_CONTROL else 2, origin_arguments=("--delta-threads", "0"))
        origin, content = cluster.origin, bytes(range(250)) * (SIZE // 250)
        cluster.write_file(PATH, content)
        cluster.publish_once()
        origin.wait_for_status("copy_count", 1 if IS_CONTROL else 3)
        origin.corrupt_stored_copy(content)
        cluster.write_file("pool/small_1_all.deb", b"small")
        previous_count = count_read_bytes(origin)
        cluster.publish_once()
        read_count = count_read_bytes(origin) - previous_count
        shutil.rmtree(cluster.archive_directory)
        is_served = try_wait_until(lambda: origin.request_path(PATH) == (200, compute_hash(content)), 30)
        return is_served and (read_count < SIZE) != IS_CONTROL, (
            f"the publish read {read_count} bytes; the origin serves the large package: {is_served}")


run_check(check_promise)
