#!/usr/bin/env python3
"""P7 (`roster set-speed-floor strict` gives a common file the floor of a rare one, and `default` undoes that).

Trigger: four holders upload 10 kB/s each, beside an idle mirror. A peer downloads a package after each change.
Expected: with `strict` it waits at most 1.25 s. With `default`, and in the control, it waits 2 to 6 s.
"""
# needs-idle-host
from lib import IS_CONTROL

import time

from lib.check import run_check
from lib.cluster import start_cluster

FLOORS = ["default"] if IS_CONTROL else ["strict", "default"]
STRICT_LIMIT_S, DEFAULT_RANGE_S = 1.25, (2, 6)


def check_promise():
    with start_cluster(has_mirror=True) as cluster:
        generation = cluster.publish_suite([(floor, "1", 1_000_000) for floor in FLOORS])
        for holder in [cluster.start_peer("--max-upload-rate", "10kB/s") for _ in range(4)]:
            holder.wait_for_generation(generation)
            holder.run_command("import", cluster.archive_directory)
        peer = cluster.start_peer()
        peer.wait_for_generation(generation)
        time.sleep(3)  # The holders announce their files.
        for floor in FLOORS:
            if not IS_CONTROL:
                cluster.change_roster("set-speed-floor", floor)
            time.sleep(2)  # The tracker pushes the roster, and the previous wait ends.
            start_time = time.monotonic()
            peer.fetch_file(f"pool/{floor}_1_all.deb")
            duration_s = time.monotonic() - start_time
            low_s, high_s = (0, STRICT_LIMIT_S) if floor == "strict" else DEFAULT_RANGE_S
            if not low_s <= duration_s <= high_s:
                return False, f"wait with the {floor} floor: expected {low_s} to {high_s} s, actual {duration_s:.1f} s"
        return True, "each wait follows the signed floor"


run_check(check_promise)
