#!/usr/bin/env python3
"""P7: a client waits at most 1.25 times its mirror-only time plus 1 s.

Trigger: the peer's disk has less free space than the installation may need, so apt uses its mirror.
That mirror redirects each of six packages to another host, which answers once all six have a request, or 25 s after the first.
Expected: all hosts transfer concurrently, as with stock apt. In the control, the peer is stopped, so apt uses its mirror too.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.redirects import ConcurrencyMeter, RedirectedMachine
from lib.site import start_site

RESPONSE_TIMEOUT_S = 25


def check_promise():
    with start_site() as site:
        meter = ConcurrencyMeter(RESPONSE_TIMEOUT_S)
        client = RedirectedMachine(site, meter.delay_response)
        client.enable_peer()
        if IS_CONTROL:
            client.peer.kill_process()
        return meter.check_download(client)


run_check(check_promise)
