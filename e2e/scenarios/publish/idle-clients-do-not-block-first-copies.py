#!/usr/bin/env python3
"""Clients that neither send nor read do not keep a new generation from leaving the origin.

Trigger: 8,192 idle connections from loopback, as a reverse proxy opens them, and a client that never reads for each
of the origin's transfers. The swarm has no mirror.
Expected: a peer delivers a new package, and the origin serves it over HTTP. The control has no such clients.
"""
import resource

from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.httpclient import PipelinedClient, request_url

CONNECTION_COUNT, TRANSFER_COUNT = 8192, 4
PATH = "pool/hello_2_all.deb"


def check_promise():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with start_cluster(origin_arguments=["--max-transfers", TRANSFER_COUNT]) as cluster:
        large_package = ("large", "1", 20_000_000)
        cluster.publish_suite([large_package, ("hello", "1", 5000)])
        clients = []
        if not IS_CONTROL:
            clients += [PipelinedClient(cluster.origin.address, ["pool/large_1_all.deb"]) for _ in range(TRANSFER_COUNT)]
            clients += [PipelinedClient(cluster.origin.address, []) for _ in range(CONNECTION_COUNT)]
        cluster.publish_suite([large_package, ("hello", "2", 5000)])
        status, _ = cluster.start_peer().request_path(PATH, 20)
        if status != 200:
            return False, f"status at the peer: expected 200, actual {status}"
        is_served = try_wait_until(lambda: request_url(f"{cluster.origin.url}/{PATH}")[0] == 200, 20)
        return is_served, f"HTTP transfer from the origin beside {len(clients)} idle clients: expected True, actual {is_served}"


run_check(check_promise)
