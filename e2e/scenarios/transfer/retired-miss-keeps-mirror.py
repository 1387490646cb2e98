#!/usr/bin/env python3
"""P7: a lagging client gets the retired packages that an idle mirror has without a wait for a slow origin.

Trigger: a client gets a retired package that the mirrors lack, and then requests 29 more that they have.
The origin's link has 1 Mbit/s.
Expected: the mirrors send over 95% of the other 29. In the control, the mirrors have the first package too.
"""

from lib import IS_CONTROL

import shutil
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.network import limit_source_port_rate

SIZES = {f"pool/main/package{index}_1_amd64.deb": 400_000 if index else 5000 for index in range(30)}
PATHS = list(SIZES)


def check_promise():
    mirrors = [Mirror() for _ in range(2)]
    with start_cluster([mirror.url for mirror in mirrors]) as cluster:
        contents = [cluster.write_file(path, generate_content(path, size)) for path, size in SIZES.items()]
        cluster.write_file("pool/main/unchanged_1_amd64.deb", b"unchanged")
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        mirror_directory = shutil.copytree(cluster.archive_directory, cluster.directory / "lagging-mirror")
        if not IS_CONTROL:
            (mirror_directory / PATHS[0]).unlink()
        for path in PATHS:
            (cluster.archive_directory / path).unlink()
        peer.wait_for_generation(cluster.publish_archive())
        for mirror in mirrors:
            mirror.directory = mirror_directory
        limit_source_port_rate(cluster.origin.address, "1mbit")
        assert PipelinedClient(peer.http_address, PATHS[:1]).read_response() == (200, contents[0])

        start_time, client = time.monotonic(), PipelinedClient(peer.http_address, PATHS)
        correct_count = sum(client.read_response() == (200, content) for content in contents)
        mirror_share = sum(mirror.sent_bytes for mirror in mirrors) / sum(SIZES.values())
        return correct_count == len(PATHS) and mirror_share > 0.95, (
            f"{correct_count} of {len(PATHS)} packages arrived in {time.monotonic() - start_time:.1f} s; "
            f"the mirrors sent {mirror_share:.0%}")


run_check(check_promise)
