#!/usr/bin/env python3
"""An origin serves its store and takes withdrawals, whatever the state of the archive.

Trigger: the archive's file system does not answer at the origin's first start after `rotate-key`.
Expected: the origin answers `status` within 120 s, serves a package, and `withdraw` exits 0. The control omits the rotation.
"""
# slow
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.disk import block_opens
from lib.httpclient import request_url
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000), ("bad", "1", 5000)])
        origin = cluster.origin
        origin.stop_process()
        if not IS_CONTROL:
            cluster.rotate_key().check_returncode()
        with block_opens(cluster.archive_directory / ".pkgswarm/state"):
            origin.spawn_process()
            try_wait_until(lambda: origin.try_command("status").returncode == 0, 120)
            status, _ = request_url(f"http://{origin.address}/pool/hello_1_all.deb", 60)
            result = origin.try_command("withdraw", "pool/bad_1_all.deb", timeout_s=240)
        return (status, result.returncode) == (200, 0), f"the package gets {status}; withdraw {format_output(result)}"


run_check(check_promise)
