#!/usr/bin/env python3
"""docs/guides/sites.md: a site cache is preferred, and its loss costs only time.

Trigger: a cache with sharing = "lan", which no tracker counts as a holder, stores the archive. A machine in another subnet, with
the same settings apart from sharing, downloads while the cache runs, is frozen, is dead and has restarted, and without trackers.
Expected: no server bytes while the cache runs, and otherwise each file from the servers. `doctor` names the dead cache.
With --released, the servers run the previous release, and the site is a network. The control leaves the cache running.
"""
# variants: --released
# needs-idle-host

from lib import IS_CONTROL

import os
import sys

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.office import SERVER_HOST, Office, prepare_internet

SIZE = 2_000_000
PATHS = {name: f"pool/{name}_1_all.deb" for name in ("running", "frozen", "dead", "restarted", "untracked")}


def check_promise():
    prepare_internet()
    is_released = "--released" in sys.argv
    with start_cluster(host=SERVER_HOST, binary_path=os.environ["PKGSWARM_RELEASED_BINARY"] if is_released else None) as cluster:
        cluster.binary_path = cluster.tested_binary_path
        for path in PATHS.values():
            cluster.write_file(path, generate_content(path, SIZE))
        generation, office, failures = cluster.publish_archive(), Office(cluster), []
        settings = ["--site=berlin", f"--site-cache=10.{office.number}.1.2:9978", *([f"--site-network={office.network}"] if is_released else [])]
        cache = office.start_workstation(generation, "--sharing=lan", "--prefetch=all", *settings).peer
        wait_until(lambda: cache.get_status()["store_bytes"] >= SIZE * len(PATHS) and not cache.get_status()["download_count"], "cache is complete")
        machine = office.start_workstation(generation, *settings)

        def download_file(name, expected_count):
            if (actual_count := machine.download_file(PATHS[name])) != expected_count:
                failures.append(f"cache {name}: expected {expected_count} server bytes, actual {actual_count}")

        download_file("running", 0)
        if not IS_CONTROL:
            cache.pause_process()
            download_file("frozen", SIZE)
            cache.kill_process()
            download_file("dead", SIZE)
            wait_until(lambda: "refused" in machine.peer.get_status().get("site_cache_error", ""), "status names the dead cache")
            if "site-cache" not in machine.peer.try_command("doctor").stdout:
                failures.append("doctor does not name the setting of the dead cache")
            cache.start_process()
            cache.wait_for_status("generation_confirmed", True)
            cache.wait_for_status("tracker_connected", True)
            download_file("restarted", 0)
            for tracker in cluster.trackers:
                tracker.kill_process()
            machine.peer.wait_for_status("tracker_connected", False)
            download_file("untracked", 0)
        machine.peer.stop_process()
        machine.peer.start_process(f"--site-cache={SERVER_HOST}:9978")
        wait_until(lambda: "forbidden" in machine.peer.get_status().get("site_cache_error", ""), "a cache outside the site is refused")
        if error := cache.get_status().get("site_cache_error"):
            failures.append(f"the cache reports {error!r} for its own address")
        return not failures, "; ".join(failures) or "the cache supplied every file while it ran"


run_check(check_promise)
