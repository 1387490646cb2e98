#!/usr/bin/env python3
"""`serve` starts no download without twice its size free, and suites advance independently (SRV2, SRV3).

Trigger: two suites of 40 MB each start together on a disk of 100 MB, which has room for one.
Expected: one suite is published, and the other is refused. The control starts the second suite after the first is published.
"""
from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.disk import detach_mount
from lib.process import run_command
from lib.upstream import UpstreamSite

SUITES = ("stable", "testing")


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--interval", "2s")
        for suite in SUITES:
            site.archive.write_suite([(f"{suite}{index}", "1", 4_000_000) for index in range(10)], suite=suite)
        site.upstream.bytes_per_second, site.upstream.chunk_size = 20e6, 1 << 16
        site.serve.state_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=100000000,mode=700", "tmpfs", site.serve.state_directory)
        cluster.exit_stack.callback(detach_mount, site.serve.state_directory)
        if IS_CONTROL:
            site.serve.start_process()
            site.wait_for_release()
            site.serve.stop_process()
        site.serve.start_process("--suite", "testing")
        is_published = try_wait_until(lambda: any(site.is_published(site.read_release(suite), suite) for suite in SUITES), 40, 0.5)
        return is_published, f"a suite is published: {is_published}; errors: {[error[-70:] for error in site.get_status()['errors']]}"


run_check(check_promise)
