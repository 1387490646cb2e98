#!/usr/bin/env python3
"""`serve` refuses the release of another suite, also while it has no record and lacks a published file (SRV5).

Trigger: `serve` loses its copy of the upstream, and the store loses the published package index. With --lost-release, it loses the
release file too. The upstream then answers for dists/stable with the newer files of dists/testing, and later publishes a fix.
Expected: the release of "testing" is never published there, and the fix is. The control loses nothing.
"""
# variants: --lost-release
from lib import IS_CONTROL

import shutil
import sys

from lib.archive import compute_hash
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster)
        serve = site.serve
        site.archive.write_suite([("hello", "1", 5000)])
        serve.start_process()
        site.wait_for_release()
        serve.stop_process()
        if not IS_CONTROL:
            shutil.rmtree(serve.state_directory / "upstream")
            (serve.state_directory / "upstream").mkdir()
            for name in ["main/binary-amd64/Packages.xz"] + ["InRelease"] * ("--lost-release" in sys.argv):
                content_hash = compute_hash((site.archive.directory / "dists/stable" / name).read_bytes())
                stored_paths = list(serve.state_directory.rglob(f"*{content_hash[2:]}*"))
                assert stored_paths, f"the store has no file for {name}"
                for stored_path in stored_paths:
                    stored_path.unlink()
        site.archive.write_suite([("other", "1", 5000)], suite="testing")
        other_release = site.read_release("testing")
        site.upstream.intercept = lambda handler: handler.send_file(path=handler.archive_path.replace("dists/stable/", "dists/testing/"))
        serve.start_process()
        assert try_wait_until(lambda: site.find_error('Suite "testing"') or "stable" in site.get_status()["release_time_by_suite"], 60)
        is_replaced = bool(try_wait_until(lambda: site.is_published(other_release), 3))
        site.upstream.intercept = lambda handler: False
        site.archive.write_suite([("hello", "2", 5000)])
        has_fix = bool(try_wait_until(lambda: site.is_published(site.read_release()), 30))
        return (is_replaced, has_fix) == (False, True), (
            f"the other suite was published, the fix is published: expected (False, True), actual {(is_replaced, has_fix)}; "
            f"errors: {site.get_status()['errors']}")


run_check(check_promise)
