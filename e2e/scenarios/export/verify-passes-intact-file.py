#!/usr/bin/env python3
"""Verify counts only corrupt files.

Trigger: withdraw --undo restores a small and a large package. A replica has stored the small one, and exports both when
the large one is complete. The operator runs verify meanwhile. No file was damaged.
Expected: corrupt_count is 0. The control runs verify after the export is complete.
"""
from lib import IS_CONTROL
import json
from lib.check import run_check, wait_until
from lib.cluster import create_cluster

SMALL_PATH, LARGE_PATH = "pool/small_1_all.deb", "pool/large_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("small", "1", 5000), ("large", "1", 6_000_000)])
        cluster.origin.run_command("withdraw", SMALL_PATH, LARGE_PATH)
        replica = cluster.start_exporter("--max-download-rate", "300kB/s")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        cluster.origin.run_command("withdraw", "--undo", SMALL_PATH, LARGE_PATH)
        wait_until(lambda: replica.list_files()[SMALL_PATH]["complete"], "the small package is stored", 120)
        if IS_CONTROL:
            replica.wait_for_status("exported_generation", cluster.compute_generation(1), 120)
        corrupt_count = json.loads(replica.run_command("verify", "--json"))["corrupt_count"]
        return corrupt_count == 0, f"verify of an undamaged replica reports corrupt_count {corrupt_count}"


run_check(check_promise)
