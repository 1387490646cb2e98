#!/usr/bin/env python3
"""A stalled response moves to the origin, which then replaces that mirror for a minute.

Trigger: no tracker answers, and the mirror's host drops all packets. The origin is idle. A client requests 40 packages
of 200 kB on one connection, as apt does.
Expected: the mirror costs one timeout of 10 s. The script allows 30 s for all packages.
With --control the mirror answers 404 instead.
"""

from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.network import block_addresses
from lib.process import start_thread

PATHS = [f"pool/main/example{index}_1_amd64.deb" for index in range(40)]
TIMEOUT_S = 30


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        mirror.directory = cluster.archive_directory
        contents = [cluster.write_file(path, generate_content(path, 200_000)) for path in PATHS]
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        for tracker in cluster.trackers:
            tracker.kill_process()
        wait_until(lambda: "no tracker is reachable" in peer.log_path.read_text(), "the peer has lost the trackers")
        if IS_CONTROL:
            mirror.directory = None
        else:
            block_addresses(mirror.url)

        client, results = PipelinedClient(peer.http_address, PATHS), []

        def read_packages():
            for content in contents:
                results.append(client.read_response() == (200, content))

        start_thread(read_packages).join(TIMEOUT_S)
        return sum(results) == len(PATHS), f"{sum(results)} of {len(PATHS)} packages arrived within {TIMEOUT_S} s"


run_check(check_promise)
