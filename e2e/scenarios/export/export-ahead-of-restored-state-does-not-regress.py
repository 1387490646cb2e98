#!/usr/bin/env python3
"""A replica whose export is ahead of its state directory verifies the export, and catches up from it.

Trigger: the state directory is replaced with an older copy, and the replica starts while no server answers.
With --bit-rot a bit has also flipped in a file that only the export has.
Expected: status shows the exported generation. With --bit-rot, "verify" deletes that file and no other.
The control keeps the state directory.
"""
# variants: --bit-rot

from lib import IS_CONTROL

import contextlib
import shutil
import subprocess
import sys

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.process import run_command

PATHS = "pool/first_1_all.deb", "pool/second_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        replica, backup_directory = cluster.spawn_exporter(name="replica"), cluster.directory / "backup"
        contents = []
        for path in PATHS:
            contents.append(cluster.write_file(path, generate_content(path, 600_000)))
            generation = cluster.publish_archive()
            replica.wait_for_export(generation)
            replica.stop_process()
            if path == PATHS[0]:
                run_command("cp", "-a", replica.state_directory, backup_directory)
                replica.spawn_process()
        for server in (cluster.origin, *cluster.trackers):
            server.kill_process()
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory)
            backup_directory.rename(replica.state_directory)
        if "--bit-rot" in sys.argv:
            with open(replica.export_directory / PATHS[1], "r+b") as exported_file:
                exported_file.write(bytes([contents[1][0] ^ 1]))
        replica.spawn_process()
        actual_generation = wait_until(replica.get_status, "replica started")["generation"]
        if "--bit-rot" not in sys.argv:
            return actual_generation == generation, f"after generation {generation}, status shows {actual_generation}"
        output = "failed"
        with contextlib.suppress(RuntimeError, subprocess.TimeoutExpired):  # No source has the file.
            output = replica.run_command("verify").strip()
        first, second = (read_if_present(replica.export_directory / path) for path in PATHS)
        return (first, second) == (contents[0], None), (
            f"exported: intact file {first is not None}, corrupt file {second is not None}; verify: {output}")


run_check(check_promise)
