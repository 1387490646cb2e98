#!/usr/bin/env python3
"""With `--prefetch installed`, `--dpkg-status` is sufficient for another root.

Trigger: `apt enable` ran inside that root, so its settings name methods that the peer's apt does not find.
Expected: the peer prefetches the upgrade. The control's root is not enabled.
"""
from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 5000)])
        machine = site.create_machine("trixie")
        machine.require_success("apt-get update && apt-get -y install hello")
        peer = site.start_peer("--prefetch", "installed", "--dpkg-status", machine.root / "var/lib/dpkg/status")
        if not IS_CONTROL:
            machine.enable_peer(peer)
        peer.wait_for_generation(site.publish_suite([("hello", "2", 5000)]))

        def is_prefetched():
            return any(entry["complete"] for path, entry in peer.list_files().items() if "/hello_2_" in path)

        wait_until(lambda: is_prefetched() or peer.find_log_lines("method driver"), "the prefetch ended", 30)
        return is_prefetched(), f"prefetched: {is_prefetched()}; {peer.find_log_lines('prefetch is incomplete')[-1:]}"


run_check(check_promise)
