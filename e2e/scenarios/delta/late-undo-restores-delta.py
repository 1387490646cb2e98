#!/usr/bin/env python3
"""R9: withdraw --undo ends the withdrawal of a package and of its deltas.

Trigger: the undo follows after the retention of the withdrawn package has ended. The archive still has both versions.
Expected: after the next publish no withdrawal remains. In the control the undo is within the retention.
"""
from lib import IS_CONTROL
import subprocess
import tomllib
from lib.cluster import start_cluster, wait_until
from lib.delta import build_version, publish_packages, restart_origin
from lib.transfer import run_check


def check_promise():
    with start_cluster() as cluster:
        origin = cluster.origin
        restart_origin(cluster, "--delta-threads", "1", "--retained-generations", "28" if IS_CONTROL else "2")
        packages = [build_version(cluster.directory, "example", version, 300_000, 1000) for version in "12"]
        target = packages[1]
        publish_packages(cluster, packages[:1])
        result = publish_packages(cluster, packages)
        assert result["delta_count"] == 1, result
        origin.run_command("withdraw", target.archive_path)
        for index in range(4):
            publish_packages(cluster, [*packages, build_version(cluster.directory, f"other{index}", "1", 1000, 10)])

        def is_retention_over():
            command = [cluster.binary_path, "withdraw", "--state-directory", origin.state_directory, target.sha256]
            return "no live or retained file" in subprocess.run(command, text=True, capture_output=True).stderr

        if not IS_CONTROL:
            wait_until(is_retention_over, "the origin has pruned the package", 60)
        origin.run_command("withdraw", "--undo", target.sha256)
        delta_count = publish_packages(cluster, packages)["delta_count"]
        withdrawn = tomllib.loads(origin.run_command("roster", "show")).get("withdrawn", [])
        return not withdrawn, f"withdrawals after the undo: {len(withdrawn)}; deltas of the next publish: {delta_count}"


run_check(check_promise)
