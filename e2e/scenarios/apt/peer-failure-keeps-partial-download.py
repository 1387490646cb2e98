#!/usr/bin/env python3
"""P7: a stopped peer delays apt by less than 1 s.

Trigger: the peer is killed after it has given apt three quarters of a 16 MB package, on a 16 Mbit/s link.
Expected: apt's mirror supplies only the remainder, so that the link carries from then on at most that
plus the bytes of 1 s. The control's peer keeps running.
With --earlier-prefix, apt has the three quarters from an interrupted run, and the peer is stopped only in the control.
"""
# intermittent-failure --earlier-prefix: exited 0 .*download: expected at most

# variants: --earlier-prefix

from lib import IS_CONTROL

import sys
import time

from lib.check import run_check, wait_until
from lib.site import start_remote_site

PACKAGE_SIZE, LINK_BYTES_PER_SECOND = 16_000_000, 2_000_000
PREFIX_SIZE = PACKAGE_SIZE * 3 // 4
HAS_EARLIER_PREFIX = "--earlier-prefix" in sys.argv


def check_promise():
    with start_remote_site() as site:
        site.publish_suite([("hello", "1", PACKAGE_SIZE)])
        peer = site.start_peer()
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        site.limit_downlink(f"{8 * LINK_BYTES_PER_SECOND}bit")
        partial_path = machine.root / "var/cache/apt/archives/partial/hello_1_amd64.deb"
        if HAS_EARLIER_PREFIX:
            partial_path.write_bytes(next(site.archive.directory.rglob(partial_path.name)).read_bytes()[:PREFIX_SIZE])
            if IS_CONTROL:
                peer.kill_process()
        initial_byte_count, start_time = site.count_downlink_bytes(), time.monotonic()
        max_total_count = initial_byte_count + 1.25 * PACKAGE_SIZE + LINK_BYTES_PER_SECOND
        download = machine.start_script("apt-get --yes --download-only install hello")
        if not HAS_EARLIER_PREFIX:
            wait_until(lambda: download.poll() is not None or partial_path.stat().st_size >= PREFIX_SIZE, "prefix delivered", 90)
            if not IS_CONTROL:
                peer.kill_process()
            initial_byte_count = site.count_downlink_bytes()
        download.communicate(timeout=60)
        byte_count, max_byte_count = site.count_downlink_bytes() - initial_byte_count, PACKAGE_SIZE - PREFIX_SIZE + LINK_BYTES_PER_SECOND
        max_byte_count = min(max_byte_count, max_total_count - initial_byte_count)
        return download.returncode == 0 and byte_count <= max_byte_count, (
            f"apt exited {download.returncode} after {time.monotonic() - start_time:.1f} s; "
            f"download: expected at most {max_byte_count / 1e6:.1f} MB, actual {byte_count / 1e6:.1f} MB")


run_check(check_promise)
