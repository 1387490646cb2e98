#!/usr/bin/env python3
"""A slow response moves to the next mirror, also among mirrors without .pkgswarm/.

Trigger: the origin is stopped. Two mirrors have the packages but no piece hash lists. The one that the peer asks first
sends 4 kB/s, at which the package of 6 MB takes 25 minutes. The other is fast and idle.
Expected: the peer asks the other mirror after 10 s. The script allows 45 s.
With --control the mirrors also have the piece hash lists.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.twomirrors import PATH, fetch_from_two_mirrors

TIMEOUT_S = 45


def check_promise():
    asked_mirrors = []

    def intercept_request(handler):
        if handler.archive_path == PATH:
            asked_mirrors.append(handler.server)
            asked_mirrors[0].bytes_per_second = 4000
        elif not IS_CONTROL:
            handler.send_content(404, b"")
            return True
        return False

    has_arrived = fetch_from_two_mirrors(intercept_request, TIMEOUT_S)
    fast_request_count = len(asked_mirrors) - asked_mirrors.count(asked_mirrors[0])
    return has_arrived, f"arrived within {TIMEOUT_S} s: {has_arrived}; requests to the fast mirror: {fast_request_count}"


run_check(check_promise)
