#!/usr/bin/env python3
"""Stored content that a publish adds again, as after a rename, is verified before the acknowledgement.

Trigger: the archive is on tmpfs. The stored copy of a live package is corrupt, and the next generation renames the package.
Control: the archive is on the disk.
Expected: the origin serves the new path without the archive's file.
"""

from lib import IS_CONTROL

import http.client

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.process import run_command

PREVIOUS_PATH, RENAMED_PATH = "pool/hello_1.0_all.deb", "pool/renamed_1.0_all.deb"


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        directory = cluster.archive_directory
        directory.mkdir()
        if not IS_CONTROL:
            run_command("mount", "-t", "tmpfs", "tmpfs", directory)
        write_suite(directory, [("hello", "1.0", 200_000)])
        content = (directory / PREVIOUS_PATH).read_bytes()
        cluster.publish_once()
        cluster.origin.corrupt_stored_copy(content)
        (directory / PREVIOUS_PATH).rename(directory / RENAMED_PATH)
        write_suite(directory, [("hello", "1.0", 200_000, RENAMED_PATH)])
        generation = cluster.publish_once()["generation"]
        (directory / RENAMED_PATH).unlink()
        if not IS_CONTROL:
            run_command("umount", "-l", directory)
        try:
            is_intact = cluster.origin.fetch_response(RENAMED_PATH, timeout_s=60) == (200, content)
        except http.client.HTTPException:
            is_intact = False
        return is_intact, f"generation {generation} acknowledged; the origin serves {RENAMED_PATH} intact: {is_intact}"


run_check(check_promise)
