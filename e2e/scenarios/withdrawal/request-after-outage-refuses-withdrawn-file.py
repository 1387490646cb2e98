#!/usr/bin/env python3
"""Every node refuses a withdrawn file.

Trigger: the publisher withdraws a stored package while a peer without a tracker reaches no server. A plain HTTP client
requests another package, so that the peer's query fails. One second after the outage, it requests the withdrawn one.
Expected: the gateway answers 404. The control omits the first request.
"""

from lib import IS_CONTROL

import time
from urllib.parse import urlsplit

from lib.check import run_check, wait_until
from lib.process import run_command
from lib.site import start_site
from lib.stalls import StallMonitor, repeat_after_stall

PATH, OTHER_PATH = "pool/main/hello_1_amd64.deb", "pool/main/other_1_amd64.deb"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000), ("other", "1", 1000)])
        peer = site.start_peer("--prefetch=off", "--poll-interval=60s", "--sharing=off")
        peer.run_command("get", PATH, OTHER_PATH)
        ports = ", ".join(str(urlsplit(url).port) for url in (site.mirror.url, site.cluster.origin.url))
        run_command("nft", "add table inet test; add chain inet test output { type filter hook output priority 0; }; "
                    f"add rule inet test output tcp dport {{ {ports} }} reject with tcp reset; "
                    f"add rule inet test output tcp sport {{ {ports} }} tcp flags & rst == 0 reject with tcp reset")
        for tracker in site.cluster.trackers:
            tracker.kill_process()
        wait_until(lambda: not peer.get_status()["tracker_connected"], "tracker loss detected", 60)
        site.cluster.origin.run_command("withdraw", PATH)
        site.synchronize_mirror()
        with StallMonitor() as monitor:
            if not IS_CONTROL:
                peer.fetch_file(OTHER_PATH)
            run_command("nft", "delete table inet test")
            time.sleep(1)
            status_code = run_command("curl", "--silent", "--output", "/dev/null", "--write-out", "%{http_code}",
                                      f"http://{peer.http_address}/{PATH}")
        return status_code == "404", f"the withdrawn file got status {status_code}", monitor.has_stalled


run_check(lambda: repeat_after_stall(check_promise))
