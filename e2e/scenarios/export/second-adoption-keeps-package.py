#!/usr/bin/env python3
"""A peer that accepts a copy of an export keeps its unknown packages in `.pkgswarm-preserved-NAME`.

Trigger: two copies of an export of version 0.2 are adopted one after the other under one name. Each has another build
of the operator's package at one path, and a `cp -al` backup elsewhere.
Expected: the peer refuses the second copy, or both builds stay. The control gives the builds different paths.
"""

from lib import IS_CONTROL

import os
import shutil
import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.process import run_command

BUILDS = (b"first build", b"second build")


def check_promise():
    with start_cluster() as cluster:
        binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        upstream, parent = cluster.spawn_exporter(name="upstream"), cluster.directory / "downstream"
        cluster.binary_path = binary_path
        cluster.write_file("pool/a_1_all.deb", b"a")
        upstream.wait_for_export(cluster.publish_archive())
        parent.mkdir()
        for index, content in enumerate(BUILDS):
            for name in ("state", "export"):
                shutil.rmtree(parent / name, ignore_errors=True)
            run_command("cp", "-r", upstream.export_directory, parent / "export")
            (parent / f"export/pool/local_{index if IS_CONTROL else 0}_all.deb").write_bytes(content)
            run_command("cp", "-al", parent / "export", cluster.directory / f"backup{index}")
            replica = cluster.spawn_exporter(name="downstream")
            assert try_wait_until(lambda: replica.process.poll() is not None
                                or any(map(replica.get_status().get, ("exported_generation", "switch_error"))), 30)
            time.sleep(2)
            replica.stop_process()
        remaining = {read_if_present(path) for path in parent.rglob("*") if path.is_file()}
        lost_builds = [content for content in BUILDS if content not in remaining]
        return not lost_builds, f"builds deleted without a preserved copy: {lost_builds}"


run_check(check_promise)
