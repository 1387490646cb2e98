#!/usr/bin/env python3
"""In a swarm of 32 peers without a mirror, the origin sends a rare package once, although its only downloader leaves.

Trigger: one peer downloads a package and stops. Another requests it.
Expected: 4 peers have cached it, and the second download takes nothing from a server. The control keeps
the first peer running. A cached copy stays evictable after a crash. With --idle-mirror, the swarm has a mirror, except
in the control. With --idle-mirror-only, the first peer also keeps running.
"""
# variants: --idle-mirror --idle-mirror-only
# intermittent-failure --idle-mirror: server bytes after the first download: expected 0, actual [1-9]
# intermittent-failure --idle-mirror-only: server bytes after the first download: expected 0, actual [1-9]
from lib import IS_CONTROL

import sys
import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster

PATH, PACKAGE_SIZE, PEER_COUNT, COPY_COUNT = "pool/rare_1_all.deb", 1_000_000, 32, 4
HAS_MIRROR = not IS_CONTROL and bool({"--idle-mirror", "--idle-mirror-only"} & set(sys.argv))


def count_server_bytes(peers):
    return sum(count for peer in peers for reason, count in peer.get_status()["server_bytes_by_reason"].items()
               if reason != "index")


def check_promise():
    with start_cluster(tracker_count=1, has_mirror=HAS_MIRROR) as cluster:
        first_generation = cluster.publish_suite([("other", "1", 1000)])
        peers = [cluster.spawn_peer() for _ in range(PEER_COUNT)]
        for peer in peers:
            peer.wait_for_generation(first_generation)
        # Each head carries the swarm's size.
        generation = cluster.publish_suite([("rare", "1", PACKAGE_SIZE)])
        for peer in peers:
            peer.wait_for_generation(generation)
        first, others = peers[0], peers[1:]
        first.fetch_file(PATH)

        def list_caches():
            return [peer for peer in others if peer.get_status()["bytes_relayed"] >= PACKAGE_SIZE]

        if not try_wait_until(lambda: len(list_caches()) >= COPY_COUNT, 30, 0.5):
            return False, f"cached copies: expected {COPY_COUNT}, actual {len(list_caches())}"
        time.sleep(2)  # A chain that did not end would add copies.
        caches = list_caches()
        if len(caches) > COPY_COUNT + 1:
            return False, f"cached copies: expected at most {COPY_COUNT + 1}, actual {len(caches)}"
        if not IS_CONTROL and "--idle-mirror-only" not in sys.argv:
            first.kill_process()
        next(peer for peer in others if peer not in caches).fetch_file(PATH)
        server_bytes = count_server_bytes(others)
        if server_bytes:
            return False, f"server bytes after the first download: expected 0, actual {server_bytes}"
        cache, content = caches[0], (cluster.archive_directory / PATH).read_bytes()
        cache.restart_process()
        cache.wait_for_generation(generation)
        assert cache.format_blob_path(content).exists(), "the crash deleted the cached copy"
        cache.run_command("clean")
        is_stored = cache.format_blob_path(content).exists()
        return not is_stored, f"cached copy stored after a crash and `clean`: expected False, actual {is_stored}"


run_check(check_promise)
