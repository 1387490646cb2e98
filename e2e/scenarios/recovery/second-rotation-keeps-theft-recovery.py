#!/usr/bin/env python3
"""REC11, REC7: after `rotate-key --offline --stolen`, the stolen key's roster changes stay ignored.

Trigger: a second origin with a copy of the signing key adds a mirror and a tracker, and sets the rollout to 0. The operator follows
"Recover from a theft". Before the origin's first start, the operator also runs `rotate-key --offline --origin URL`, to set a new address.
Expected: the released roster is the one that both commands have printed. The control passes --origin to the first command instead.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.network import allocate_address
from lib.node import Node

THIEF_MIRROR_URL = "http://127.0.0.9:9"


def check_promise():
    with start_cluster() as cluster:
        origin = cluster.origin
        cluster.publish_suite([("hello", "1", 5000)])
        backup = cluster.back_up_origin()
        origin.stop_process()
        thief = Node(cluster, "thief", "origin", allocate_address())
        origin.create_backup(thief.name, tuple(backup))
        thief.start_process()
        thief.run_command("roster", "add-mirror", THIEF_MIRROR_URL)
        thief.run_command("roster", "add-tracker", "--key", cluster.directory / "thief.key", "127.0.0.9:10")
        thief.run_command("roster", "set-rollout", "0")
        thief.stop_process()

        (origin.state_directory / "state").write_bytes(backup["state"])
        origin.address = allocate_address()
        result = cluster.rotate_key("--offline", "--stolen", *(("--origin", origin.url) if IS_CONTROL else ()))
        result.check_returncode()
        if not IS_CONTROL:
            result = cluster.rotate_key("--offline", "--origin", origin.url)
            result.check_returncode()
        assert "127.0.0.9" not in result.stdout, result.stdout
        origin.start_process()
        cluster.publish_suite([("hello", "2", 5000)])
        lines = [line for line in origin.run_command("roster", "show").splitlines() if "127.0.0.9" in line]
        actual = lines, origin.get_status()["rollout_percent"]
        return actual == ([], 100), f"the thief's servers in the new key's roster, and the rollout: expected ([], 100), actual {actual}"


run_check(check_promise)
