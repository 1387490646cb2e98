#!/usr/bin/env python3
"""The peer refuses a copy of an export, or keeps the operator's files in `.pkgswarm-preserved-NAME`.

Trigger: an operator keeps every published file by repeating `cp -a EXPORT/. COPY` from an export of version 0.2.
The archive then drops an image, which is no package. A new peer gets the copy as its export directory.
With --local-build, the copy is made once by `cp -r`, and the operator replaces a live package with an own build.
With --linked-backup, the files have hard links elsewhere, so that the peer knows that the tree may be a copy.
Expected: every content of the copy is still in it or beside it. The control copies an export of the current version.
"""
# variants: --local-build --linked-backup

from lib import IS_CONTROL

import os
import sys
import time

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present, remove_tree
from lib.process import run_command

LIVE_PATH = "pool/live_1_all.deb"
DROPPED_PATH = "images/old.iso"


def check_promise():
    with start_cluster() as cluster:
        binary_path, copy_directory = cluster.binary_path, cluster.directory / "downstream/export"
        if not IS_CONTROL:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        upstream = cluster.spawn_exporter(name="upstream")
        cluster.binary_path = binary_path
        copy_directory.mkdir(parents=True)
        cluster.write_file(LIVE_PATH, b"published build")
        if "--local-build" in sys.argv:
            upstream.wait_for_export(cluster.publish_archive())
            run_command("cp", "-r", f"{upstream.export_directory}/.", copy_directory)
            contents = {LIVE_PATH: b"local build"}
            (copy_directory / LIVE_PATH).write_bytes(contents[LIVE_PATH])
        else:
            contents = {DROPPED_PATH: cluster.write_file(DROPPED_PATH, generate_content(1, 10_000))}
            for _ in range(2):
                upstream.wait_for_export(cluster.publish_archive())
                run_command("cp", "-a", f"{upstream.export_directory}/.", copy_directory)
                remove_tree(cluster.archive_directory)
                cluster.write_file(LIVE_PATH, b"published build")
        if "--linked-backup" in sys.argv:
            run_command("cp", "-al", copy_directory, cluster.directory / "backup")
        downstream = cluster.spawn_exporter(name="downstream")
        assert try_wait_until(lambda: downstream.process.poll() is not None or downstream.get_status().get("exported_generation"), 30)
        time.sleep(3)
        remaining = {read_if_present(path) for path in copy_directory.parent.rglob("*") if path.is_file()}
        lost_paths = [path for path, content in contents.items() if content not in remaining]
        return not lost_paths, f"copy refused: {downstream.process.poll() is not None}; deleted without a copy: {lost_paths}"


run_check(check_promise)
