#!/usr/bin/env python3
"""`serve` refuses the release of another suite, and a false upstream freezes the swarm only while it lies (SRV5, SEC3).

`serve` follows "stable/updates", whose release has the Suite "security" and the Codename "stable/updates". The same key signs
the suite "stable", whose release is older and has the Suite and Codename "stable".
Trigger: for a few checks, the upstream answers for dists/stable/updates with the files of dists/stable. It then publishes a fix.
With --exact-suite, the followed release has the Suite "stable/updates" and the Codename "stable", and that of "stable" is newer.
Expected: the release of "stable" is never published there, and the fix is. The control has an upstream that is always correct.
"""
# variants: --exact-suite
from lib import IS_CONTROL

import sys

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

SUITE = "stable/updates"
HAS_EXACT_SUITE = "--exact-suite" in sys.argv
NAMES = f"Suite: {SUITE}\nCodename: stable\n" if HAS_EXACT_SUITE else f"Suite: security\nCodename: {SUITE}\n"


def write_nested_suite(site, version):
    site.archive.write_suite([("hello", version, 1000)], suite=SUITE, names=NAMES)


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--suite", SUITE)
        site.archive.write_suite([("hello", "1", 1000)])
        write_nested_suite(site, "2")
        if HAS_EXACT_SUITE:
            site.archive.write_suite([("hello", "1", 1000)])
        site.serve.start_process()
        site.wait_for_release(SUITE)
        is_replaced = False
        if not IS_CONTROL:
            site.upstream.intercept = lambda handler: handler.send_file(path=handler.archive_path.replace(f"dists/{SUITE}/", "dists/stable/"))
            try_wait_until(lambda: site.is_published(site.read_release(), SUITE) or site.find_error("another suite"), 20)
            is_replaced = site.is_published(site.read_release(), SUITE)
            site.upstream.intercept = lambda handler: False
        write_nested_suite(site, "3")
        has_fix = bool(try_wait_until(lambda: site.is_published(site.read_release(SUITE), SUITE), 15))
        return (is_replaced, has_fix) == (False, True), (
            f"the other suite was published, the fix is published: expected (False, True), actual {(is_replaced, has_fix)}; "
            f"errors: {site.get_status()['errors']}")


run_check(check_promise)
