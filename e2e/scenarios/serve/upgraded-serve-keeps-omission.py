#!/usr/bin/env python3
"""A later release waits only for an entry that the published one does not already omit, also after an upgrade.

The release lists binary-all/Packages with No-Support-for-Architecture-all, as Debian's does, and the mirror lacks that index.
Trigger: the previous release of `serve`, which omits the index, publishes the suite and is upgraded. The upstream then has a fix.
Expected: the fix is published within 15 s. The control starts with the current program.
"""
from lib import IS_CONTROL

import os

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def write_release(site, version):
    index = site.archive.write_package("data", "1", 1000, "all").encode()
    site.archive.write_suite([("hello", version, 1000), ("data", "1", 1000, "all")], indexes={"main/binary-all/Packages": index},
                             fields="No-Support-for-Architecture-all: Packages\n")


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        site.upstream.intercept = lambda handler: "binary-all" in handler.archive_path and handler.send_content(404, b"")
        write_release(site, "1")
        if not IS_CONTROL:
            site.serve.binary_path = os.environ["PKGSWARM_RELEASED_BINARY"]
        site.serve.start_process()
        assert try_wait_until((site.serve.state_directory / "upstream/stable.json").exists, 30)
        site.serve.stop_process()
        site.serve.binary_path = cluster.binary_path
        write_release(site, "2")
        site.serve.start_process()
        is_published = bool(try_wait_until(lambda: site.is_published(site.read_release()), 15))
        return is_published, f"the fix is published: expected True, actual {is_published}; errors: {site.get_status()['errors']}"


run_check(check_promise)
