#!/usr/bin/env python3
"""Uploads stop after the monthly limit, for the rest of the UTC month.

Trigger: a peer has reached its limit. Its clock is 31 days ahead during a publish, and is then corrected.
Only that process sees the wrong time.
Expected: it uploads nothing more. The script allows 3 MB for pieces that were already offered.
With --control the clock's offset is zero.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.clock import set_clock_offset
from lib.cluster import start_cluster
from lib.uploadlimit import LimitedHolder


def check_promise():
    with start_cluster() as cluster:
        holder = LimitedHolder(cluster)
        holder.exhaust_limit(1)

        set_clock_offset(holder.peer.process, 0 if IS_CONTROL else 31 * 86400)
        holder.follow_new_generation()
        time.sleep(1)
        set_clock_offset(holder.peer.process, 0)
        holder.exhaust_limit(8)
        return holder.check_limit()


run_check(check_promise)
