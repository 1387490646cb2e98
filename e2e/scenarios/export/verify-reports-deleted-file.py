#!/usr/bin/env python3
"""Verify counts the files that it repairs in the export.

Trigger: a replica is downloading a large package after withdraw --undo. Another package, which the export
has had since its first generation, is deleted from the export. The operator runs verify.
Expected: corrupt_count is 1. The control omits the undo.
"""
from lib import IS_CONTROL
import json
import time
from lib.check import run_check, wait_until
from lib.cluster import create_cluster

SMALL_PATH, LARGE_PATH = "pool/small_1_all.deb", "pool/large_1_all.deb"
FIRST_SCRUB_DELAY_S = 30


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("small", "1", 5000), ("large", "1", 20_000_000)])
        cluster.origin.run_command("withdraw", LARGE_PATH)
        start_time = time.monotonic()
        replica = cluster.start_exporter("--max-download-rate", "300kB/s")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        if not IS_CONTROL:
            cluster.origin.run_command("withdraw", "--undo", LARGE_PATH)
            wait_until(lambda: any(path.stat().st_size > 100_000 for path in (replica.state_directory / "store/partial").iterdir()),
                       "the download has started", 120)
        for _ in range(2):
            (replica.export_directory / SMALL_PATH).unlink()
            corrupt_count = json.loads(replica.run_command("verify", "--json"))["corrupt_count"]
            # The replica's first scrub may have repaired the path before verify started.
            if corrupt_count or time.monotonic() - start_time < FIRST_SCRUB_DELAY_S:
                break
        is_repaired = (replica.export_directory / SMALL_PATH).exists()
        return corrupt_count == 1 and is_repaired, f"verify reports corrupt_count {corrupt_count}; the path is repaired: {is_repaired}"


run_check(check_promise)
