#!/usr/bin/env python3
"""`publish --dry-run --explain-deltas` works under `serve`, for its own copy of the upstream.

Trigger: the upstream has the first version of a package, for which no delta can exist.
Expected: the dry run names that package, and creates no generation. The control's dry run of another directory is refused.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--delta-threads", "1")
        site.archive.write_suite([("hello", "1", 500_000)])
        site.serve.start_process()
        site.wait_for_release()
        generation = site.serve.get_status()["generation"]
        directory = site.archive.directory if IS_CONTROL else site.serve.state_directory / "upstream/archive"
        result = site.serve.try_command("publish", "--dry-run", "--explain-deltas", directory)
        expected = int(IS_CONTROL), not IS_CONTROL, generation
        actual = result.returncode, "hello_1_amd64.deb" in result.stdout, site.serve.get_status()["generation"]
        return actual == expected, f"exit code, package is named, generation: expected {expected}, actual {actual}; {result.stdout}"


run_check(check_promise)
