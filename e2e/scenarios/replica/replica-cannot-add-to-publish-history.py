#!/usr/bin/env python3
"""PUB4, security.md "Replica": a replica supplies the publish history only to a new origin, so `generations` lists an intact origin's own publishes.

Trigger: a replica's record publish-log gets 100 invented generations above the real ones, and the replica restarts.
The operator then removes that replica and publishes.
Expected: `generations` lists only the two real publishes. The control leaves the record unchanged.
"""
from lib import IS_CONTROL

import json

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.replica import wait_for_copies

EPOCH_SIZE = 8


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        replica = cluster.replicas[0]
        generations = [cluster.publish_suite([("hello", "1", 5000)])]
        record_path = replica.state_directory / "replica/publish-log"
        record = wait_until(record_path.read_bytes, "the replica has the record")
        replica.stop_process()
        cluster.origin.wait_for_status("copy_count", 2)
        if not IS_CONTROL:
            entry = json.loads(record[EPOCH_SIZE:])[0]
            record_path.write_bytes(record[:EPOCH_SIZE] + json.dumps([{**entry, "generation": 2**52 + index} for index in range(100)]).encode())
        replica.start_process()
        wait_for_copies(cluster, 3)
        cluster.change_roster("remove-replica", replica.address)
        generations.append(cluster.publish_suite([("hello", "2", 5000)]))
        output = cluster.origin.run_command("generations", "--json")
        listed_count = output.count('"added_bytes"')
        return listed_count == len(generations), f"listed publishes: expected {len(generations)}, actual {listed_count}"


run_check(check_promise)
