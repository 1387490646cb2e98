#!/usr/bin/env python3
"""An rsync of a subdirectory of the export copies files of only one generation.

Trigger: `rsync -a EXPORT/images/` is paused while two generations are exported.
Expected: every copied file is of one generation, even if rsync fails. The control exports one generation meanwhile.
"""

from lib import IS_CONTROL

import os
import signal
import subprocess
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster

PATHS = ("a", "z/trace")


def check_promise():
    with start_cluster() as cluster:
        replica, copy_directory = cluster.spawn_exporter(name="replica"), cluster.directory / "copy"

        def export_version(version):
            for path in PATHS:
                cluster.write_file(f"images/{path}", version)
            replica.wait_for_export(cluster.publish_archive())
            time.sleep(1)

        cluster.write_file("images/m", generate_content("m", 8_000_000))
        export_version(b"0")
        rsync = subprocess.Popen(["rsync", "-a", "--bwlimit=2m", f"{replica.export_directory}/images/", copy_directory],
                                 start_new_session=True)
        wait_until((copy_directory / "a").exists, "first file copied")
        os.killpg(rsync.pid, signal.SIGSTOP)
        for version in (b"1",) if IS_CONTROL else (b"1", b"2"):
            export_version(version)
        os.killpg(rsync.pid, signal.SIGCONT)
        exit_code = rsync.wait(60)
        versions = {(copy_directory / path).read_bytes() for path in PATHS if (copy_directory / path).exists()}
        return len(versions) == 1 and not (IS_CONTROL and exit_code), f"rsync of images/ exits {exit_code} with the versions {sorted(versions)}"


run_check(check_promise)
