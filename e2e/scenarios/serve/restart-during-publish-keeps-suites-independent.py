#!/usr/bin/env python3
"""Each suite is published independently, and a restart repeats only unfinished files (SRV3, SRV4).

Trigger: `serve` gets SIGTERM (with --crash, SIGKILL) just after the commit of a release of "updates". After the restart the upstream
answers 503 for that suite.
Expected: the next release of "stable" is published. The control stops `serve` after the publish has ended.
"""
# variants: --crash
from lib import IS_CONTROL

import sys
import time

from lib.archive import compute_hash
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def stop_after_commit(site, version):
    """Returns whether serve has stopped between the commit of a new release and the write of its record."""
    record_path = site.serve.state_directory / "upstream/updates.json"
    site.archive.write_suite([("update", str(version), 5000)], suite="updates")
    release = site.read_release("updates")
    release_hash, deadline = compute_hash(release), time.monotonic() + 60
    while not site.is_published(release, "updates"):
        assert time.monotonic() < deadline, "updates is not published"
    if IS_CONTROL:
        wait_until(lambda: release_hash in record_path.read_text(), "the record is written")
    site.serve.kill_process() if "--crash" in sys.argv else site.serve.stop_process()
    return release_hash not in record_path.read_text()


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--suite", "updates")
        site.archive.write_suite([("hello", "1", 5000)])
        site.archive.write_suite([("update", "1", 5000)], suite="updates")
        for version in range(2, 12):
            site.serve.start_process()
            wait_until(lambda: site.serve.get_status()["publish_total"] >= 2, "both suites are published", 60)
            if stop_after_commit(site, version) or IS_CONTROL:
                break
        site.upstream.intercept = lambda handler: handler.archive_path.startswith("dists/updates/") and handler.send_content(503, b"")
        site.archive.write_suite([("hello", "2", 5000)])
        site.serve.start_process()
        is_published = try_wait_until(lambda: site.is_published(site.read_release()), 40, 0.2)
        return is_published, f"stop {version - 1}; stable is published: {is_published}; error: {site.find_error('stable: ').split('published: ')[-1][:140]}"


run_check(check_promise)
