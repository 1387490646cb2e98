#!/usr/bin/env python3
"""A peer keeps a retired package for --retained-generations after its last retirement.

Trigger: while the peer is stopped, a package that it has stored as retired returns, and is retired again 12 generations later.
Expected: the package outlives the next collection. The control keeps the peer running.
"""
# slow

from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster

PATH = "pool/a_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        peer, counters = cluster.spawn_peer("--retained-generations", "4"), iter(range(100))

        def publish_generations(generation_count, has_package):
            content = cluster.write_file(PATH, b"a")
            if not has_package:
                (cluster.archive_directory / PATH).unlink()
            for _ in range(generation_count):
                cluster.write_file("trace", str(next(counters)).encode())
                generation = cluster.publish_archive()
                if peer.process.poll() is None:
                    peer.wait_for_generation(generation)
            return peer.format_blob_path(content)

        blob_path = publish_generations(1, True)
        peer.run_command("get", PATH)
        publish_generations(4, False)
        if not IS_CONTROL:
            peer.stop_process()
        publish_generations(12, True)
        publish_generations(1, False)
        if not IS_CONTROL:
            peer.spawn_process()
        publish_generations(1, False)
        is_deleted = try_wait_until(lambda: not blob_path.exists(), 70, 1)
        return not is_deleted, f"the package is deleted one generation after its retirement: {is_deleted}"


run_check(check_promise)
