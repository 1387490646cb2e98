#!/usr/bin/env python3
"""Uploads stop after the monthly limit, in every UTC month.

Trigger: a peer has reached its limit. The next month begins, a publish follows, and the peer reaches the limit again
within 10 minutes. Only that process sees the later time.
Expected: it stops uploading again. The script allows 3 MB for pieces that were already offered.
With --control the peer uploads nothing in the first month.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.clock import set_clock_offset
from lib.cluster import start_cluster
from lib.uploadlimit import LimitedHolder


def check_promise():
    with start_cluster() as cluster:
        holder = LimitedHolder(cluster)
        if not IS_CONTROL:
            holder.exhaust_limit(1)

        set_clock_offset(holder.peer.process, 31 * 86400)
        holder.follow_new_generation()
        holder.exhaust_limit(8)
        return holder.check_limit()


run_check(check_promise)
