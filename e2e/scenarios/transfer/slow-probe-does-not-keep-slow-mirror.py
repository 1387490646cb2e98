#!/usr/bin/env python3
"""A slow response moves to the next mirror; without a working origin, a probe may take 10 s (storage.md).

Trigger: the origin is stopped. Two mirrors have the package but no piece hash lists. The one that the peer asks first
sends 4 kB/s, at which the package of 6 MB takes 25 minutes. The other is fast, but each response starts after 3 s.
With --brief-outage, the other has no latency, and answers 502 only during the first 7 s of the transfer.
Expected: the peer asks the other mirror after 10 s. The script allows 45 s.
With --control the other mirror has neither fault.
"""
# variants: --brief-outage

from lib import IS_CONTROL

import sys
import time

from lib.check import run_check
from lib.twomirrors import PATH, fetch_from_two_mirrors

TIMEOUT_S, LATENCY_S, OUTAGE_S = 45, 3, 7


def check_promise():
    requests = []

    def intercept_request(handler):
        if handler.archive_path != PATH:
            handler.send_content(404, b"")
            return True
        requests.append((handler.server, handler.command, time.monotonic()))
        slow_mirror, _, start_time = requests[0]
        slow_mirror.bytes_per_second = 4000
        if handler.server is slow_mirror or IS_CONTROL:
            return False
        if "--brief-outage" not in sys.argv:
            time.sleep(LATENCY_S)
        elif time.monotonic() - start_time < OUTAGE_S:
            handler.send_content(502, b"")
            return True
        return False

    has_arrived = fetch_from_two_mirrors(intercept_request, TIMEOUT_S)
    slow_mirror, _, start_time = requests[0]
    fast_requests = [f"{method} at {request_time - start_time:.0f} s"
                     for mirror, method, request_time in requests if mirror is not slow_mirror]
    return has_arrived, f"arrived within {TIMEOUT_S} s: {has_arrived}; requests to the fast mirror: {fast_requests}"


run_check(check_promise)
