#!/usr/bin/env python3
"""C11 (known bug JB2): publishing needs only a majority of the voters.

Trigger: of three voters, one is down and another restarts with an intact disk.
Control: no voter restarts.
Expected: the publish is acknowledged.
"""
# expected-failure: two of three voters run; publish exited

from lib import IS_CONTROL

import time

from lib.publish import restart_node, run_check, start_server_cluster


def check_promise():
    with start_server_cluster() as cluster:
        cluster.write_file("file", b"first")
        cluster.publish_once()
        cluster.trackers[0].kill_process()
        if not IS_CONTROL:
            restart_node(cluster.trackers[1])
        time.sleep(15)
        cluster.write_file("file", b"second")
        result = cluster.attempt_publish()
        return result.returncode == 0, f"two of three voters run; publish exited {result.returncode} {' '.join(result.stderr.split())}"


run_check(check_promise)
