#!/usr/bin/env python3
"""A prepared delta that no longer matches its checksum file is built again.

Trigger: the prepared delta is truncated to 0 bytes in the origin's state directory before the publish.
Expected: the publish adds the delta or reports it as pending. In the control one byte of the file remains.
"""
# variants: --late
from lib import IS_CONTROL
import os
from lib.check import run_check
from lib.delta import IS_LATE, publish_packages, start_mirrored_cluster
from lib.package import build_version


def check_promise():
    with start_mirrored_cluster() as (cluster, _):
        old_package, new_package = (build_version(cluster.directory, "example", version, 300_000, 20_000) for version in "12")
        publish_packages(cluster, [old_package])
        cluster.origin.run_command("prepare-deltas", new_package.file_path)
        os.truncate(cluster.origin.state_directory / f"deltas/{new_package.sha256}-{old_package.sha256}", int(IS_CONTROL))
        result = publish_packages(cluster, [new_package])
        # With --late, delta_count includes the pending delta, whose build has ended.
        delta_count = result["delta_count"] + (0 if IS_LATE else result["pending_delta_count"])
        return delta_count == 1, f"published and pending deltas: {delta_count}"


run_check(check_promise)
