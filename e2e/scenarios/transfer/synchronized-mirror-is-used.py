#!/usr/bin/env python3
"""A peer downloads a package from a mirror whose release file lists it.

Trigger: a publish adds a package to the suite "updates", and the mirror synchronizes. The next publish changes only
the suite "stable", and the mirror lacks it. With --abandoned-suite, one publish changes both suites before the peer
starts, and the mirror keeps an old copy of "stable".
Expected: the peer gets the package while the origin is stopped. In the control, the mirror has every change.
"""
# variants: --abandoned-suite

from lib import IS_CONTROL

import sys

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import run_command

IS_ABANDONED = "--abandoned-suite" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        def write_version(suite, package, version):
            write_suite(cluster.archive_directory, [(package, str(version), 50_000)], suite, f"Sat, 01 Jan 2022 0{version}:00:00 UTC")

        cluster.start_servers()
        write_version("updates", "fix", 1)
        write_version("stable", "tool", 1)
        generation = cluster.publish_suite()
        peer = cluster.create_peer("--prefetch=off")
        write_version("updates", "fix", 2)
        if not IS_ABANDONED:
            peer.start_process().wait_for_generation(generation)
            cluster.publish_suite()
        write_version("stable", "tool", 3)
        generation = cluster.publish_suite(synchronizes_mirror=IS_CONTROL)
        if IS_ABANDONED:
            run_command("rsync", "-ac", "--exclude=dists/stable", f"{cluster.archive_directory}/", cluster.mirror_directory)
            peer.start_process()
        peer.wait_for_generation(generation)
        cluster.origin.kill_process()
        status_code, _ = peer.request_path("pool/fix_2_all.deb")
        return status_code == 200, f"status code: expected 200, actual {status_code}"


run_check(check_promise)
