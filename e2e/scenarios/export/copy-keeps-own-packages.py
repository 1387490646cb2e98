#!/usr/bin/env python3
"""A peer that accepts a copy of an export keeps its retired and unknown packages in `.pkgswarm-preserved-NAME`.

Trigger: an export of version 0.2 is copied with `cp -r`, and the operator adds a package of their own. A new peer gets
the copy as its export directory.
Expected: the peer refuses to start, or the operator's package and the retired package are still on the disk.
The control copies an export of the current version.
"""

from lib import IS_CONTROL

import os
import time

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.process import run_command

RETIRED_PATH, LOCAL_PATH = "pool/a_1_all.deb", "pool/local/only-copy_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        binary_path, copy_directory = cluster.binary_path, cluster.directory / "downstream/export"
        if not IS_CONTROL:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        upstream = cluster.spawn_exporter(name="upstream")
        cluster.binary_path = binary_path
        contents = {RETIRED_PATH: cluster.write_file(RETIRED_PATH, generate_content(1, 10_000)), LOCAL_PATH: b"local package"}
        upstream.wait_for_export(cluster.publish_archive())
        (cluster.archive_directory / RETIRED_PATH).unlink()
        cluster.write_file("pool/a_2_all.deb", generate_content(2, 10_000))
        upstream.wait_for_export(cluster.publish_archive())
        copy_directory.parent.mkdir()
        run_command("cp", "-r", upstream.export_directory, copy_directory)
        (copy_directory / LOCAL_PATH).parent.mkdir()
        (copy_directory / LOCAL_PATH).write_bytes(contents[LOCAL_PATH])
        downstream = cluster.spawn_exporter(name="downstream")
        assert try_wait_until(lambda: downstream.process.poll() is not None or downstream.get_status().get("exported_generation"), 30)
        time.sleep(3)
        remaining = {read_if_present(path) for path in copy_directory.parent.rglob("*") if path.is_file()}
        lost_paths = [path for path, content in contents.items() if content not in remaining]
        print(sorted(path.name for path in copy_directory.parent.iterdir()))
        return not lost_paths, f"copy refused: {downstream.process.poll() is not None}; deleted without a copy: {lost_paths}"


run_check(check_promise)
