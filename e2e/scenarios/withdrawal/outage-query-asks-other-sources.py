#!/usr/bin/env python3
"""apt fails a withdrawn file.

Trigger: the publisher withdraws a package in apt's cache while the running peer reaches no server. apt installs it
after the origin and the mirror have become reachable again, and before the peer's next poll.
With --full-store, the package is not cached, and the peer has no room for it.
Expected: the installation fails. In the control, the package is not cached, and the peer has room.
"""
# variants: --full-store

from lib import IS_CONTROL

import sys
from urllib.parse import urlsplit

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import start_site
from lib.stalls import StallMonitor, repeat_after_stall

IS_STORE_FULL = "--full-store" in sys.argv and not IS_CONTROL


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 2_000_000)])
        peer = site.start_peer("--prefetch=off", "--poll-interval=60s", f"--max-store-size={1 if IS_STORE_FULL else 100}MB")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        if not IS_CONTROL and not IS_STORE_FULL:
            machine.require_success("apt-get --yes --download-only install hello")
        ports = ", ".join(str(urlsplit(url).port) for url in (site.mirror.url, site.cluster.origin.url))
        run_command("nft", "add table inet test; add chain inet test output { type filter hook output priority 0; }; "
                    f"add rule inet test output tcp dport {{ {ports} }} reject with tcp reset")
        for tracker in site.cluster.trackers:
            tracker.kill_process()
        wait_until(lambda: not peer.get_status()["tracker_connected"], "tracker loss detected", 60)
        site.cluster.origin.run_command("withdraw", "--reason", "broken", "pool/main/hello_1_amd64.deb")
        site.synchronize_mirror()
        run_command("nft", "delete table inet test")
        with StallMonitor() as monitor:
            result = machine.run_script("apt-get --yes install hello")
        has_stalled = monitor.may_have_failed_confirmation
        version = machine.get_installed_version("hello")
        assert version is not None or "withdrawn" in result.output, result.output
        return version is None, f"exit code {result.returncode}, installed version {version}, {find_error(result.output)}", has_stalled


run_check(lambda: repeat_after_stall(check_promise))
