#!/usr/bin/env python3
"""A replica supplies records only to a new origin.

Trigger: a download is in the report of an intact origin. One replica restarts with an account record of 20,000 later, empty hours.
With --inflated, it has one earlier hour with invented bytes. That replica is then removed.
Expected: the report is unchanged. In the control, the replica restarts with its own record.
"""
# variants: --inflated
from lib import IS_CONTROL

import gzip
import json
import sys
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.replica import wait_for_copies
from lib.report import compare_report

PACKAGE_SIZE, FIRST_EPOCH_HEADER = 50_000, bytes(8)


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        generation, peer = cluster.publish_suite([("hello", "1", PACKAGE_SIZE)]), cluster.start_peer()
        peer.wait_for_generation(generation)
        peer.fetch_file("pool/hello_1_all.deb")
        expected = {"package_bytes": PACKAGE_SIZE}
        is_reported, observation = compare_report(cluster, expected, 40)
        assert is_reported, observation
        replica = cluster.replicas[0]
        replica.stop_process()
        record_path, = replica.state_directory.rglob("account")
        if not IS_CONTROL:
            first_hour = int(time.time()) // 3600 + 10
            hours = {hour: {} for hour in range(first_hour, first_hour + 20_000)}
            if "--inflated" in sys.argv:
                hours = {first_hour - 12: {"package_bytes": 1_000_000}}
            record_path.write_bytes(FIRST_EPOCH_HEADER + gzip.compress(json.dumps({"hours": hours}).encode()))
        replica.start_process()
        wait_for_copies(cluster, 3)
        time.sleep(3)
        cluster.change_roster("remove-replica", replica.address)
        replica.stop_process()
        return compare_report(cluster, expected, 5)


run_check(check_promise)
