#!/usr/bin/env python3
"""The replicas give a rebuilt origin its history.

Trigger: replica B is down during three publishes, which replica A records. The origin is rebuilt from its backup, and publishes
while B is up and A is down. A then returns.
Expected: `generations` lists all five publishes. In the control, A returns before that publish.
"""
from lib import IS_CONTROL

import re

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.replica import wait_for_copies


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        current, lagging = cluster.replicas
        expected = [cluster.publish_suite([("hello", "1", 2000)])]
        backup = cluster.back_up_origin()
        wait_for_copies(cluster, 3)
        lagging.stop_process()
        expected += [cluster.publish_suite([("hello", str(version), 2000)]) for version in (2, 3, 4)]
        cluster.origin.kill_process()
        if not IS_CONTROL:
            current.stop_process()
        lagging.start_process()
        cluster.restore_origin(backup)
        wait_for_copies(cluster, 3 if IS_CONTROL else 2)
        expected.append(cluster.publish_suite([("hello", "5", 2000)]))
        if not IS_CONTROL:
            current.start_process()
        wait_for_copies(cluster, 3)

        def list_missing():
            listed = set(map(int, re.findall(r'"generation": *(\d+)', cluster.origin.run_command("generations", "--json"))))
            return sorted(set(expected) - listed)

        try_wait_until(lambda: not list_missing(), 10, 0.5)
        return not list_missing(), f"of the acknowledged generations {expected}, `generations` omits {list_missing()}"


run_check(check_promise)
