#!/usr/bin/env python3
"""A request for a file that no server and no peer has fails within 20 s, also beside another download.

Trigger: a retired package is lost, and the origin restarts every 5 s, so that it keeps searching and answers 503.
A held peer requests that package while it slowly receives another from a mirror.
Expected: the request ends within 40 s. The control has no other download.
"""
# slow
from lib import IS_CONTROL

import concurrent.futures
import time

from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.process import start_thread

LIMIT_S, RESTART_INTERVAL_S, OTHER_PACKAGE = 40, 5, ("other", "1", 8_000_000)


def check_promise():
    with create_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin, peer = cluster.origin, cluster.start_peer("--max-download-rate", "1Mbit/s")
        peer.wait_for_generation(cluster.publish_suite([("hello", "1", 5000), OTHER_PACKAGE]))
        peer.run_command("hold")
        cluster.publish_suite([("hello", "2", 5000), OTHER_PACKAGE])
        origin.stop_process()
        origin.restore_backup(origin.create_backup("backup", BACKUP_FILE_NAMES))
        origin.start_process()
        cluster.publish_suite()
        if not IS_CONTROL:
            start_thread(peer.request_path, "pool/other_1_all.deb")
        start_time, request = time.monotonic(), executor.submit(peer.request_path, "pool/hello_1_all.deb")
        while not concurrent.futures.wait([request], RESTART_INTERVAL_S).done and time.monotonic() - start_time < LIMIT_S:
            origin.stop_process()
            origin.start_process()
        has_ended, wait_s = request.done(), time.monotonic() - start_time
        assert not has_ended or request.result()[0] in (404, 503), request.result()
        peer.kill_process()
        return has_ended, f"the request has ended: {has_ended}, after {wait_s:.0f} s"


run_check(check_promise)
