#!/usr/bin/env python3
"""A node that cannot know that it is current first asks before it delivers a file, also after a cut.

Trigger: the peer's packets are dropped, and the publisher withdraws a stored package. An HTTP client requests another package,
whose confirmation times out. The cut ends, and 0.1 s later the client requests the withdrawn package. All servers answer at once.
Expected: status 404. The control omits the request during the cut.
"""
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.site import start_remote_site

PATH, OTHER_PATH = "pool/main/hello_1_amd64.deb", "pool/main/other_1_amd64.deb"


def check_promise():
    with start_remote_site() as site:
        site.publish_suite([("hello", "1", 1000), ("other", "1", 1000)])
        peer = site.start_peer("--prefetch=off")
        peer.run_command("get", PATH, OTHER_PATH)
        site.run_server_script("nft 'add table inet test; add chain inet test input { type filter hook input priority 0; }; "
                               "add chain inet test output { type filter hook output priority 0; }; "
                               "add rule inet test input iifname server drop; add rule inet test output oifname server drop'")
        site.cluster.origin.run_command("withdraw", PATH)
        time.sleep(3)  # The next retransmission of the tracker is then seconds away.
        if IS_CONTROL:
            time.sleep(0.7)
        else:
            peer.fetch_file(OTHER_PATH)
        site.run_server_script("nft delete table inet test")
        time.sleep(0.1)
        status, _ = peer.fetch_response(PATH)
        return status == 404, f"status of the withdrawn file after the cut: expected 404, actual {status}"


run_check(check_promise)
