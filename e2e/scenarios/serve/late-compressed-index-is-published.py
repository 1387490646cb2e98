#!/usr/bin/env python3
"""`serve` never records a temporary absence as final.

Trigger: the upstream has a new release, but its Packages.xz, the form that apt requests, arrives after Packages.gz and `serve`'s check.
Expected: once the upstream is complete, the generation has the file, or the status reports the omission.
The control has a complete upstream.
"""
from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

LATE_PATH = "dists/stable/main/binary-amd64/Packages.xz"


def write_release(site, version):
    site.archive.write_suite([("hello", version, 1000)], uses_by_hash=False)


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        write_release(site, "1")
        site.serve.start_process()
        site.wait_for_release()
        is_synchronizing = not IS_CONTROL
        site.upstream.intercept = lambda handler: (
            is_synchronizing and handler.archive_path == LATE_PATH and handler.send_content(404, b""))
        write_release(site, "2")
        try_wait_until(lambda: site.is_published(site.read_release()), 15)
        is_synchronizing = False
        site.wait_for_release()
        expected = 200, (site.archive.directory / LATE_PATH).read_bytes()
        is_published = bool(try_wait_until(lambda: site.serve.fetch_response(LATE_PATH) == expected, 15))
        status = site.get_status()
        return is_published or "omits" in str(status), (
            f"{LATE_PATH} is published: expected True, actual {is_published} (HTTP {site.serve.fetch_response(LATE_PATH)[0]}); status: {status}")


run_check(check_promise)
