#!/usr/bin/env python3
"""EXP2: the peer never deletes a file that the operator has put into the export.

Trigger: the operator copies a published package to local/ in the export, to keep that version. The peer restarts. The archive then
replaces the package, and its retention ends. With --replacement, the operator instead replaces the listed file README with the
content of another published file.
Expected: the operator's file is in the export or in the preserved directory. The control writes content that was never published.
"""
# variants: --replacement
from lib import IS_CONTROL

import sys

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import read_if_present

OPERATOR_PATH = "README" if "--replacement" in sys.argv else "local/hello_1_all.deb"


def check_promise():
    with start_cluster(origin_arguments=("--retained-generations", 1)) as cluster:
        cluster.write_file("README", b"published text\n")
        exporter = cluster.start_exporter("--retained-generations", 1, name="mirror")
        exporter.wait_for_export(cluster.publish_suite([("hello", "1", 5000)]))
        content = generate_content("unpublished", 5000) if IS_CONTROL else (exporter.export_directory / "pool/hello_1_all.deb").read_bytes()
        exporter.stop_process()
        operator_file_path = exporter.export_directory / OPERATOR_PATH
        operator_file_path.parent.mkdir(exist_ok=True)
        operator_file_path.unlink(missing_ok=True)
        operator_file_path.write_bytes(content)
        exporter.start_process()
        for version in range(2, 6):
            exporter.wait_for_export(cluster.publish_suite([("hello", str(version), 5000)]))
        exporter.run_command("clean", "--all")
        exporter.run_command("verify")
        parent_directory = exporter.export_directory.parent
        copy_paths = [str(path.relative_to(parent_directory)) for path in parent_directory.rglob("*")
                      if path.is_file() and read_if_present(path) == content]
        is_preserved = any(path.endswith(OPERATOR_PATH) for path in copy_paths)
        return is_preserved, f"the operator's {OPERATOR_PATH} exists: {is_preserved}; copies of its content on the mirror's disk: {copy_paths}"


run_check(check_promise)
