#!/usr/bin/env python3
"""P3, STO3: the peer evicts retired data before it refuses a package.

Trigger: a lagging client pipelines requests for 8 retired packages of 3 MB, as apt does. max-store-size is 10 MB, and the store is empty.
Expected: status 200 for each. The control sends them one after the other.
"""
# intermittent-failure: expected only 200, actual .*503
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient

NAMES = [f"p{index}" for index in range(8)]


def check_promise():
    with start_cluster(origin_arguments=("--delta-threads", "0")) as cluster:
        cluster.publish_suite([(name, "1", 3_000_000) for name in NAMES])
        generation, peer = cluster.publish_suite([("other", "1", 1000)]), cluster.start_peer("--max-store-size", "10MB")
        peer.wait_for_generation(generation)
        paths = [f"pool/{name}_1_all.deb" for name in NAMES]
        if IS_CONTROL:
            statuses = [peer.fetch_response(path)[0] for path in paths]
        else:
            client = PipelinedClient(peer.http_address, paths)
            statuses = [client.read_response()[0] for _ in paths]
        return set(statuses) == {200}, f"statuses: expected only 200, actual {statuses}"


run_check(check_promise)
