#!/usr/bin/env python3
"""Each suite is published independently, and an upstream that lacks a suite leaves it in place (SRV3, SRV4).

Trigger: the upstream has removed the suite "old". One byte of serve's copy of its InRelease rots. The origin's store has an intact copy.
Expected: the next release of "stable" is published. The control omits the damage.
"""
from lib import IS_CONTROL

import shutil

from lib.archive import compute_hash
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--suite", "old")
        site.archive.write_suite([("legacy", "1", 5000)], suite="old")
        site.archive.write_suite([("hello", "1", 5000)])
        site.serve.start_process()
        site.wait_for_release("old")
        site.wait_for_release()
        old_release = site.read_release("old")
        shutil.rmtree(site.archive.directory / "dists/old")
        site.wait_for_error("old: ")
        if not IS_CONTROL:
            with open(site.serve.state_directory / "upstream/objects" / compute_hash(old_release), "r+b") as file:
                file.seek(100)
                file.write(b"\xff")
        site.archive.write_suite([("hello", "2", 5000)])
        is_published = try_wait_until(lambda: site.is_published(site.read_release()), 30, 0.2)
        return is_published, (f"stable is published: {is_published}; the origin still serves old: {site.is_published(old_release, 'old')}; "
                              f"error: {site.find_error('stable: ')[:160]}")


run_check(check_promise)
