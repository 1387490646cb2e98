#!/usr/bin/env python3
"""A slow response moves to the next mirror; probes repeat while that mirror fails (storage.md).

Trigger: the origin is stopped. Two mirrors have a package of 6 MB but no piece hash lists. The one that the peer asks
first is fast, but answers that one request with 502. The other sends 4 kB/s, at which the package takes 25 minutes.
With --lagging, the peer asks the slow mirror first, and the fast one answers 404 until it has synchronized, 7 s later.
Expected: the peer asks the fast mirror again. The script allows 35 s.
With --control the peer asks the slow mirror first, and the fast one has no fault.
"""
# variants: --lagging

from lib import IS_CONTROL

import sys
import time

from lib.check import run_check
from lib.twomirrors import PATH, fetch_from_two_mirrors

TIMEOUT_S, LAG_S = 35, 7
IS_LAGGING = "--lagging" in sys.argv and not IS_CONTROL
FAILS_FIRST_REQUEST = not IS_LAGGING and not IS_CONTROL


def check_promise():
    requests = []

    def is_fast(mirror):
        return (mirror is requests[0][0]) == FAILS_FIRST_REQUEST

    def intercept_request(handler):
        if handler.archive_path != PATH:
            handler.send_content(404, b"")
            return True
        requests.append((handler.server, handler.command, time.monotonic()))
        if not is_fast(handler.server):
            handler.server.bytes_per_second = 4000
        elif FAILS_FIRST_REQUEST and len(requests) == 1:
            handler.send_content(502, b"")
            return True
        elif IS_LAGGING and time.monotonic() - requests[0][2] < LAG_S:
            handler.send_content(404, b"")
            return True
        return False

    has_arrived = fetch_from_two_mirrors(intercept_request, TIMEOUT_S)
    fast_requests = [f"{method} at {request_time - requests[0][2]:.0f} s"
                     for mirror, method, request_time in requests if is_fast(mirror)]
    return has_arrived, f"arrived within {TIMEOUT_S} s: {has_arrived}; requests to the fast mirror: {fast_requests}"


run_check(check_promise)
