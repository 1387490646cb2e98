#!/usr/bin/env python3
"""The peer refuses a non-empty directory that no peer created, such as a copy of an export.

Trigger: an operator keeps every package version with `rsync -aH`, without --delete, from an export of version 0.2.
A new peer gets that copy as its export directory.
Expected: the peer refuses to start, and the earlier package versions stay.
The control copies an export of the current version.
"""

from lib import IS_CONTROL

import os
import time

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.process import run_command


def check_promise():
    with start_cluster() as cluster:
        binary_path, copy_directory = cluster.binary_path, cluster.directory / "downstream/export"
        if not IS_CONTROL:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        upstream = cluster.spawn_exporter(name="upstream")
        cluster.binary_path = binary_path
        copy_directory.mkdir(parents=True)
        for version in range(1, 6):
            (cluster.archive_directory / f"pool/a_{version - 1}_all.deb").unlink(missing_ok=True)
            cluster.write_file(f"pool/a_{version}_all.deb", generate_content(version, 10_000))
            upstream.wait_for_export(cluster.publish_archive())
            run_command("rsync", "-aH", f"{upstream.export_directory}/", copy_directory)
        downstream = cluster.spawn_exporter(name="downstream")
        assert try_wait_until(lambda: downstream.process.poll() is not None or downstream.get_status()["generation"], 30)
        time.sleep(3)
        names = sorted({path.name for path in copy_directory.parent.rglob("a_*.deb")})
        is_refused = downstream.process.poll() is not None
        return is_refused and len(names) == 5, f"copy refused: {is_refused}; remaining of 5 package versions: {names}"


run_check(check_promise)
