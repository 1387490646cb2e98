#!/usr/bin/env python3
"""A replica that cannot know that it is current first asks before it delivers a file, also just after a cut.

Trigger: a replica is stopped during a withdrawal, and starts while it reaches no server. A client requests another package, whose
confirmation times out. The cut ends, and 0.2 s later the client requests the withdrawn package.
Expected: status 404, or else the replica has waited for the whole timeout of a confirmation. The control omits the cut.
"""
from lib import IS_CONTROL

import time

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import fetch_url
from lib.network import block_addresses
from lib.replica import wait_for_copies

PATH, OTHER_PATH = "pool/hello_1_all.deb", "pool/other_1_all.deb"
MIN_TIMEOUT_S = 0.5


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        replica = cluster.replicas[0]
        replica.wait_for_generation(cluster.publish_suite([("hello", "1", 1000), ("other", "1", 1000)]))
        wait_for_copies(cluster, 3)
        replica.stop_process()
        cluster.origin.run_command("withdraw", PATH)
        # The origin would send its state to the replica.
        cluster.origin.kill_process()
        if not IS_CONTROL:
            block_addresses(*(server.address for server in (cluster.origin, *cluster.trackers, cluster.replicas[1])))
        replica.start_process()
        wait_until(lambda: fetch_url(f"http://{replica.address}/{OTHER_PATH}")[0] == 200, "the replica serves the other package", 60)
        block_addresses()
        time.sleep(0.2)
        start_time = time.monotonic()
        status = fetch_url(f"http://{replica.address}/{PATH}")[0]
        duration_s = time.monotonic() - start_time
        return status == 404 or duration_s >= MIN_TIMEOUT_S, f"status after the cut: expected 404, actual {status} after {duration_s:.2f} s"


run_check(check_promise)
