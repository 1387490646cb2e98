#!/usr/bin/env python3
"""P6: a package that the peer's lists name arrives although no mirror of apt's list has it, and the origin is slow.

Trigger: the peer has no room. The first mirror lacks the package. The origin is paused until apt asks the second mirror,
which lacks it too. With --unavailable the second mirror answers 503, and with --redirect it redirects to a host without the package.
Expected: apt asks the second mirror, and the download succeeds. The control's origin is not paused.
"""
# variants: --unavailable --redirect

from lib import IS_CONTROL

import signal
import sys

from lib.check import run_check
from lib.mirror import Mirror
from lib.site import RELEASES, start_site


def check_promise():
    with start_site() as site:
        def intercept_request(handler):
            site.cluster.origin.process.send_signal(signal.SIGCONT)
            handler.send_response(302 if "--redirect" in sys.argv else 503 if "--unavailable" in sys.argv else 404)
            handler.send_header("Location", site.mirror.url + handler.path)
            handler.send_header("Content-Length", "0")
            handler.end_headers()
            return True

        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer("--max-store-size=1MB")
        peer.wait_for_generation(site.publish_suite([("hello", "2", 2_000_000)], synchronizes_mirror=False))
        first, second = Mirror(site.mirror.directory, host="127.0.0.4"), Mirror(site.mirror.directory, intercept_request, "127.0.0.5")
        exit_codes = []
        for release in RELEASES:
            machine = site.create_machine(release)
            machine.write_file("etc/apt/mirrors.list", f"{first.url}\tpriority:1\n{second.url}\tpriority:2\n")
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            machine.enable_peer(peer, first.url).require_success("apt-get update --error-on=any")
            if not IS_CONTROL:
                site.cluster.origin.pause_process()
            exit_codes.append(machine.run_script("timeout 20 apt-get --yes --download-only install hello=2").returncode)
            site.cluster.origin.process.send_signal(signal.SIGCONT)
        return not any(exit_codes), f"exit codes {exit_codes} (124: timeout)"


run_check(check_promise)
