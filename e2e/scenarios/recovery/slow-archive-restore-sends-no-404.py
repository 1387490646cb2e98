#!/usr/bin/env python3
"""C15, O2: the origin answers 503, not 404, for a live file that it is still restoring.

Trigger: the origin's copy of a package is corrupt, and the mirror has not synchronized yet. The archive has the
package, but its file system takes 16 s to open it.
Expected: no request gets 404, and the package is served afterward. In the control the open takes 3 s.
"""
from lib import IS_CONTROL
from lib.aging import request_url
from lib.cluster import wait_until
from lib.operations import is_reached, run_scenario
from lib.publish import block_opens, corrupt_stored_copy

PATH = "pool/hello_1_all.deb"


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000)], synchronizes_mirror=False)
    corrupt_stored_copy(swarm.origin, (swarm.archive_directory / PATH).read_bytes())
    statuses = []

    def request_package():
        statuses.append(request_url(f"http://{swarm.origin.address}/{PATH}")[0])
        return statuses[-1]

    with block_opens(swarm.archive_directory / PATH) as is_blocked:
        request_package()
        wait_until(is_blocked, "the origin opens the archive's package", 60)
        is_reached(lambda: request_package() == 404, 3 if IS_CONTROL else 16)
    is_served = is_reached(lambda: request_package() == 200, 60)
    return is_served and 404 not in statuses, f"statuses of the live package: {list(dict.fromkeys(statuses))}"


run_scenario(check_promise)
