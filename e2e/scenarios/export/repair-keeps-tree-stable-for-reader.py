#!/usr/bin/env python3
"""The previous generation's tree stays intact for a running rsync until the next switch.

Trigger: a reader enters the export. `verify` then repairs one corrupt package, and one generation is published.
Expected: the reader's second read is from the same generation as its first.
The control runs `verify` without a corrupt package.
"""

from lib import IS_CONTROL

import os
import time

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster


def read_trace(directory):
    with open(os.open("trace", os.O_RDONLY, dir_fd=directory), "rb") as trace:
        return trace.read()


def check_promise():
    with start_cluster() as cluster:
        replica, observations = cluster.spawn_exporter(name="replica"), []
        cluster.write_file("pool/a_1_all.deb", generate_content(1, 10_000))
        cluster.write_file("trace", b"0")
        replica.wait_for_export(cluster.publish_archive())
        for counter in range(1, 5):
            time.sleep(2)
            directory = os.open(replica.export_directory, os.O_RDONLY)
            earlier = read_trace(directory)
            if not IS_CONTROL:
                with open(replica.export_directory / "pool/a_1_all.deb", "r+b") as package:
                    package.write(b"corrupt")
            replica.run_command("verify")
            time.sleep(3)
            cluster.write_file("trace", str(counter).encode())
            replica.wait_for_export(cluster.publish_archive())
            observations.append((earlier, read_trace(directory)))
        return all(earlier == later for earlier, later in observations), f"pairs of reads in one tree: {observations}"


run_check(check_promise)
