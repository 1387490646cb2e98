#!/usr/bin/env python3
"""`serve` logs the command with which machines join (upstream.md "Start").

Trigger: `roster set-origin` changes the URL, as the guide advises after the first start, and `serve` restarts.
Expected: the logged command has the roster's URL. The control omits the change.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.archive.write_suite([("hello", "1", 5000)])
        site.serve.start_process()
        site.wait_for_release()
        if not IS_CONTROL:
            cluster.change_roster("set-origin", site.serve.url.replace("127.0.0.1", "localhost"))
        site.serve.restart_process()
        site.serve.wait_for_status("publish_total", 1)
        expected, actual = site.serve.get_roster()["origin"], site.serve.find_log_lines("pkgswarm join")[-1].split("pkgswarm join ")[1].split()[0]
        return actual == expected, f"URL of the logged command: expected {expected}, actual {actual}"


run_check(check_promise)
