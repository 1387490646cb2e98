#!/usr/bin/env python3
"""P4: a publish that does not fit on a required replica fails within 30 s, and does not keep that replica's space.

Trigger: the only replica has a 64 MB disk. A publish of 80 MB fails, and the next one has 30 MB of other files.
Expected: the error names the replica and the space. The second publish succeeds, and the earlier files are intact.
"""

import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import move_to_small_disk
from lib.replica import list_unstored_paths, publish_version


def check_promise():
    with start_cluster(replica_count=1, origin_arguments=["--delta-threads=0"]) as cluster:
        replica, = cluster.replicas
        move_to_small_disk(replica, "64m")
        files = publish_version(cluster, 1)
        cluster.write_archive([(f"large{index}", "1", 4_000_000) for index in range(20)])
        start_time = time.monotonic()
        refusal = cluster.try_publish()
        duration_s = time.monotonic() - start_time
        if refusal.returncode != 1 or duration_s > 30 or replica.address not in refusal.stderr or "space" not in refusal.stderr:
            return False, f"exit code {refusal.returncode} after {duration_s:.0f} s: {refusal.stderr}"
        cluster.write_archive([("hello", "2", 30_000_000)])
        result = cluster.try_publish()
        missing = list_unstored_paths(replica, files)
        return result.returncode == 0 and not missing, f"missing {missing}; {result.stderr or refusal.stderr}"


run_check(check_promise)
