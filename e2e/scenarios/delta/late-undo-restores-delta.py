#!/usr/bin/env python3
"""Withdraw --undo ends the withdrawal of a package and of its deltas.

Trigger: the undo follows after the retention of the withdrawn package has ended. The archive still has both versions.
Expected: after the next publish no withdrawal remains. In the control the undo is within the retention.
With --lost-record, withdrawn-deltas.json is deleted before the undo. The publish then names the delta's hash, whose undo
lets the next one add the delta.
"""
# variants: --lost-record --late
from lib import IS_CONTROL
import re
import subprocess
import sys
import tomllib
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.delta import publish_packages, restart_origin
from lib.package import build_version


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
        if "--lost-record" in sys.argv:
            (origin.state_directory / "withdrawn-deltas.json").unlink(missing_ok=IS_CONTROL)
        origin.run_command("withdraw", "--undo", target.sha256)
        result = publish_packages(cluster, packages)
        if "--lost-record" in sys.argv:
            segment_hashes = re.findall(r"withdraw --undo (\w{64})", " ".join(result.get("warnings", [])))
            for segment_hash in segment_hashes:
                origin.run_command("withdraw", "--undo", segment_hash)
            if segment_hashes:
                result = publish_packages(cluster, [*packages, build_version(cluster.directory, "last", "1", 1000, 10)])
        delta_count = result["delta_count"]
        withdrawn = tomllib.loads(origin.run_command("roster", "show")).get("withdrawn", [])
        return not withdrawn, f"withdrawals after the undo: {len(withdrawn)}; deltas of the next publish: {delta_count}"


run_check(check_promise)
