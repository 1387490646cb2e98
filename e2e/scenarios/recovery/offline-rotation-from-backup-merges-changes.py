#!/usr/bin/env python3
"""REC2, recovery.md 5: `rotate-key --offline` merges the previous key's later changes, and keeps its retired paths.

Trigger: the operator saves the three files directly after `rotate-key --offline --stolen`, as section 1 says ("after a key rotation").
The recovery completes, and publishes, a new mirror and a rollout follow. The origin is later restored from that backup, and
`rotate-key --offline` runs. With --precautionary, the first rotation is `rotate-key --stolen`.
Expected: the roster keeps the mirror and the rollout, and the retired package is served. The control saves the files after the origin's start.
"""
# variants: --precautionary
from lib import IS_CONTROL

import shutil
import sys

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.replica import list_unserved_paths, publish_version, wait_for_copies

MIRROR_URL = "http://127.0.0.9:9"


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        origin = cluster.origin
        publish_version(cluster, 1)
        origin.stop_process()
        cluster.rotate_key("--stolen", *(() if "--precautionary" in sys.argv else ("--offline",))).check_returncode()
        backup = cluster.back_up_origin()
        origin.start_process()
        retired_files = publish_version(cluster, 2)
        if IS_CONTROL:
            backup = cluster.back_up_origin()
        cluster.change_roster("add-mirror", MIRROR_URL)
        cluster.change_roster("set-rollout", "40")
        publish_version(cluster, 3)
        wait_for_copies(cluster, 3)
        origin.kill_process()
        shutil.rmtree(origin.state_directory)
        origin.state_directory.mkdir()
        for name, content in backup.items():
            (origin.state_directory / name).write_bytes(content)
            (origin.state_directory / name).chmod(0o600)
        result = cluster.rotate_key("--offline")
        print(result.stdout, result.stderr)
        result.check_returncode()
        origin.start_process()
        publish_version(cluster, 4)
        is_served = try_wait_until(lambda: not list_unserved_paths(origin, retired_files), 10, 0.5)
        actual = MIRROR_URL in origin.run_command("roster", "show"), origin.get_status()["rollout_percent"], is_served
        return actual == (True, 40, True), f"mirror, rollout and retired package: expected (True, 40, True), actual {actual}"


run_check(check_promise)
