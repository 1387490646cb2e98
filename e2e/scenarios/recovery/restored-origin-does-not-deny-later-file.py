#!/usr/bin/env python3
"""An origin that may be behind the trackers does not answer 404 for a published package.

Trigger: the origin is restored from a backup that precedes the package, and no tracker answers.
With --rotation, its key is also rotated offline.
Control: the tracker runs.
Expected: 200 or 503 for the package, and 404 for the absent InRelease, so that apt falls back to Release.
"""
# variants: --rotation

from lib import IS_CONTROL

import shutil
import sys
import time

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        origin, backup_directory = cluster.origin, cluster.directory / "backup"
        write_suite(cluster.archive_directory, [("hello", "1.0", 1000)])
        cluster.publish_once()
        origin.kill_process()
        shutil.copytree(origin.state_directory, backup_directory, ignore=shutil.ignore_patterns("*.sock"))
        origin.restart_process()
        write_suite(cluster.archive_directory, [("hello", "1.1", 1000)])
        cluster.publish_once()
        origin.kill_process()
        if not IS_CONTROL:
            cluster.trackers[0].kill_process()
        shutil.rmtree(origin.state_directory)
        backup_directory.rename(origin.state_directory)
        if "--rotation" in sys.argv:
            origin.run_command("rotate-key", "--root-key", cluster.root_key_path, "--offline")
        origin.restart_process()
        time.sleep(2)
        statuses = [origin.fetch_response(path, timeout_s=60)[0] for path in ("pool/hello_1.1_all.deb", "dists/stable/InRelease")]
        return statuses in ([200, 404], [503, 404]), f"the origin answers {statuses} for the package and for InRelease"


run_check(check_promise)
