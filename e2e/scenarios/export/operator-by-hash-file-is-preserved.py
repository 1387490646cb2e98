#!/usr/bin/env python3
"""EXP2: "The peer deletes only its own files", also below by-hash/.

Trigger: the operator adds a file to a by-hash directory of the export. The peer's state directory is lost, and the peer starts again.
`clean --all` follows. Expected: the file is in the export or in the preserved directory. The control puts the file into pool/ as a package.
"""
from lib import IS_CONTROL

import shutil
import time

from lib.archive import MultiArchitectureArchive
from lib.check import run_check
from lib.cluster import start_cluster

CONTENT = b"the operator's only copy"
PATH = "pool/own_1_all.deb" if IS_CONTROL else f"dists/stable/main/binary-amd64/by-hash/SHA256/{'1' * 64}"


def check_promise():
    with start_cluster() as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory)
        archive.add_package("hello", 1)
        generation, exporter = cluster.publish_changes(archive), cluster.start_exporter(name="exporter")
        exporter.wait_for_export(generation)
        exporter.stop_process()
        (exporter.export_directory / PATH).write_bytes(CONTENT)
        shutil.rmtree(exporter.state_directory)
        exporter.start_process().wait_for_export(generation)
        exporter.run_command("clean", "--all")
        time.sleep(2)
        paths = [path for path in exporter.export_directory.parent.rglob("*") if path.is_file() and path.read_bytes() == CONTENT]
        return bool(paths), f"copies of the operator's file {PATH}: expected 1 or more, actual {len(paths)}"


run_check(check_promise)
