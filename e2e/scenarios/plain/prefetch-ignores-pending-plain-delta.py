#!/usr/bin/env python3
"""A prefetch does not wait for a pending delta that can yield only the plain form.

Trigger: version 2 of two installed packages has zstd and gzip, and the builds of their deltas do not end.
Expected: the peer stores both long before --prefetch-delta-wait. In the control, the publish waits for the deltas.
"""
from lib import IS_CONTROL

import contextlib

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.delta import pause_workers, restart_origin
from lib.package import install_packages
from lib.plain import build_application, start_plain_site

PREFETCH_TIMEOUT_S = 40


def check_promise():
    with start_plain_site() as site:
        cluster = site.cluster
        if not IS_CONTROL:
            restart_origin(cluster, "--delta-timeout", "0s", "--delta-threads", "2")
        peer = cluster.start_peer("--prefetch", "installed", "--dpkg-status", install_packages(cluster.directory / "root", site.old_packages))
        peer.wait_for_generation(site.generation)
        # The large file makes each build last until its worker is paused.
        files = {"usr/lib/large": generate_content("large", 4_000_000).hex().encode()}
        packages = [build_application(cluster.directory, name, "2", files, compression) for name, compression in (("alpha", "zstd"), ("beta", "gzip"))]

        def count_prefetched():
            return sum(peer.list_files().get(package.archive_path, {}).get("complete", False) for package in packages)

        with contextlib.nullcontext() if IS_CONTROL else pause_workers(cluster.origin):
            site.publish_packages(packages)
            try_wait_until(lambda: count_prefetched() == 2, PREFETCH_TIMEOUT_S)
            expected, actual = (2, 0 if IS_CONTROL else 2), (count_prefetched(), cluster.origin.get_status()["pending_delta_count"])
        return actual == expected, f"prefetched packages and pending deltas: expected {expected}, actual {actual}"


run_check(check_promise)
