#!/usr/bin/env python3
"""Every node refuses a withdrawn file.

Trigger: the publisher withdraws a stored package while a peer without a tracker reaches no server. A plain HTTP client
requests the package after the origin and the mirror have become reachable again, and before the peer's next poll.
With --suspension, the peer is paused for 11 s instead, and the request races with the detection of the resume.
With --get, `pkgswarm get` replaces the HTTP client.
Expected: the gateway answers 404, and `get` fails. In the control, a request for InRelease precedes that request.
"""
# variants: --get

from lib import IS_CONTROL

import http.client
import signal
import subprocess
import sys
import time
from urllib.parse import urlsplit

from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import start_site
from lib.stalls import StallMonitor, repeat_after_stall

PATH = "pool/main/hello_1_amd64.deb"
IS_SUSPENSION = "--suspension" in sys.argv


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 100_000)])
        peer = site.start_peer("--prefetch=off", "--poll-interval=60s", "--sharing=off")
        peer.fetch_file(PATH)
        ports = ", ".join(str(urlsplit(url).port) for url in (site.mirror.url, site.cluster.origin.url))
        run_command("nft", "add table inet test; add chain inet test output { type filter hook output priority 0; }; "
                    f"add rule inet test output tcp dport {{ {ports} }} reject with tcp reset; "
                    f"add rule inet test output tcp sport {{ {ports} }} tcp flags & rst == 0 reject with tcp reset")
        for tracker in site.cluster.trackers:
            tracker.kill_process()
        wait_until(lambda: not peer.get_status()["tracker_connected"], "tracker loss detected", 60)
        if IS_SUSPENSION:
            peer.pause_process()
        site.cluster.origin.run_command("withdraw", "--reason", "broken", PATH)
        site.synchronize_mirror()
        if IS_SUSPENSION:
            time.sleep(11)
        run_command("nft", "delete table inet test")
        if IS_CONTROL:
            peer.process.send_signal(signal.SIGCONT)
            peer.fetch_file("dists/stable/InRelease")
        if "--get" in sys.argv:
            with StallMonitor() as monitor:
                result = subprocess.run([peer.binary_path, "get", "--state-directory", peer.state_directory, PATH],
                                        capture_output=True, text=True, timeout=25)
            has_stalled = monitor.may_have_failed_confirmation
            return result.returncode == 1, f"get exited {result.returncode}: {result.stderr.strip()}", has_stalled
        connection = http.client.HTTPConnection(peer.http_address, timeout=25)
        with StallMonitor() as monitor:
            connection.request("GET", f"/{PATH}")
            peer.process.send_signal(signal.SIGCONT)
            response = connection.getresponse()
        has_stalled = monitor.may_have_failed_confirmation
        return response.status == 404, f"the withdrawn file got status {response.status} with {len(response.read())} bytes", has_stalled


run_check(lambda: repeat_after_stall(check_promise))
