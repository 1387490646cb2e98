#!/usr/bin/env python3
"""`serve` copies a suite from an upstream that permits only two transfers at once (SRV3).

Trigger: the upstream answers a third concurrent request with 503. Each of its eight packages takes 1 s.
Expected: the whole suite is published within 45 s, and no package is transferred twice. The control's upstream has no limit.
"""
from lib import IS_CONTROL

import threading
import time

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite

PACKAGES = [(f"package{index}", "1", 5000) for index in range(8)]


def check_promise():
    with create_cluster() as cluster:
        site, slots, transferred_paths = UpstreamSite(cluster, "--interval", "5m"), threading.Semaphore(100 if IS_CONTROL else 2), []

        def limit_transfers(handler):
            if not slots.acquire(blocking=False):
                return handler.send_content(503, b"")
            if handler.archive_path.startswith("pool/"):
                transferred_paths.append(handler.archive_path)
                time.sleep(1)
            slots.release()
            return False

        site.archive.write_suite(PACKAGES)
        site.upstream.intercept = limit_transfers
        site.serve.start_process()
        is_published = try_wait_until(lambda: site.is_published(site.read_release()), 45, 0.2)
        expected = True, len(PACKAGES), len(PACKAGES)
        actual = is_published, len(transferred_paths), len(set(transferred_paths))
        return actual == expected, f"published, transfers, packages: expected {expected}, actual {actual}; {site.get_status()['errors']}"


run_check(check_promise)
