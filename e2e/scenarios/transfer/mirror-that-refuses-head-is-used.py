#!/usr/bin/env python3
"""If no peer has a file, the peer takes it from a mirror that delivers it to apt.

Kind of fault: a 403 for a HEAD probe counts as proof that the mirror lacks the file and its generation.
Trigger: two of six mirrors have synchronized. They answer GET, but HEAD gets 403, as from an object store
whose presigned URL covers only GET. Eight peers each download another package.
Expected: the origin sends no package. In the control, those mirrors answer HEAD.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror

PATHS, PACKAGE_SIZE = [f"pool/tool{index}_1_all.deb" for index in range(8)], 500_000


def refuse_head(handler):
    return handler.command == "HEAD" and not IS_CONTROL and handler.send_content(403, b"")


def check_promise():
    current_mirrors, stale_mirrors = [Mirror(intercept=refuse_head) for _ in range(2)], [Mirror() for _ in range(4)]
    with start_cluster([mirror.url for mirror in current_mirrors + stale_mirrors]) as cluster:
        for path in PATHS:
            cluster.write_file(path, generate_content(path, PACKAGE_SIZE))
        generation, peers = cluster.publish_archive(), [cluster.spawn_peer() for _ in PATHS]
        for peer in peers:
            peer.wait_for_generation(generation)
        for mirror in current_mirrors:
            mirror.directory = cluster.archive_directory
        time.sleep(10)  # The peers forget that the mirrors lacked the generation's index.
        origin_count = 0
        for peer, path in zip(peers, PATHS):
            peer.fetch_file(path)
            origin_count += peer.get_status()["bytes_from_origin"] >= PACKAGE_SIZE / 2
        return origin_count == 0, f"the origin sent {origin_count} of {len(PATHS)} packages that two mirrors have"


run_check(check_promise)
