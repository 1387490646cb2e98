#!/usr/bin/env python3
"""The origin answers 503, not 404, for a live file that it is still restoring.

Trigger: the origin's copy of a package is corrupt, and the mirror has not synchronized yet. The archive has the
package, but its file system takes 16 s to open it.
Expected: no request gets 404, and the package is served afterward. In the control the open takes 3 s.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.disk import block_opens
from lib.httpclient import request_url

PATH = "pool/hello_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)], synchronizes_mirror=False)
        cluster.origin.corrupt_stored_copy((cluster.archive_directory / PATH).read_bytes())
        statuses = []

        def request_package():
            statuses.append(request_url(f"http://{cluster.origin.address}/{PATH}")[0])
            return statuses[-1]

        with block_opens(cluster.archive_directory / PATH) as is_blocked:
            request_package()
            wait_until(is_blocked, "the origin opens the archive's package", 60)
            try_wait_until(lambda: request_package() == 404, 3 if IS_CONTROL else 16)
        is_served = try_wait_until(lambda: request_package() == 200, 60)
        return is_served and 404 not in statuses, f"statuses of the live package: {list(dict.fromkeys(statuses))}"


run_check(check_promise)
