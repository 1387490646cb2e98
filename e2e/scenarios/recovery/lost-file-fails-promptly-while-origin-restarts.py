#!/usr/bin/env python3
"""A request for a file that no server and no peer has fails within 20 s.

Trigger: the origin is restored without its store, so a retired package is lost. While a held peer waits for that package,
the origin restarts every 5 s. Each start begins its search again, during which it answers 503.
Expected: the request ends within 60 s. In the control the origin does not restart.
"""
# slow
from lib import IS_CONTROL
import concurrent.futures
import time
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.httpclient import fetch_url

LIMIT_S, RESTART_INTERVAL_S = 60, 5


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        peer = cluster.start_peer()
        peer.wait_for_status("generation", cluster.publish_suite([("hello", "1", 5000)]))
        peer.run_command("hold")
        cluster.publish_suite([("hello", "2", 5000)])
        cluster.origin.stop_process()
        cluster.origin.restore_backup(cluster.origin.create_backup("backup", BACKUP_FILE_NAMES))
        cluster.origin.start_process()
        cluster.publish_suite()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            start_time, request = time.monotonic(), executor.submit(fetch_url, f"http://{peer.http_address}/pool/hello_1_all.deb", 120)
            while not concurrent.futures.wait([request], RESTART_INTERVAL_S).done and time.monotonic() - start_time < LIMIT_S:
                if not IS_CONTROL:
                    cluster.origin.stop_process()
                    cluster.origin.start_process()
            has_ended, wait_s = request.done(), time.monotonic() - start_time
            assert not has_ended or request.result()[0] in (404, 503), request.result()
            peer.kill_process()
        return has_ended, f"the request has ended: {has_ended}, after {wait_s:.0f} s"


run_check(check_promise)
