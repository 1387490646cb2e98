#!/usr/bin/env python3
"""A program that copies the export from its working directory, as rsync does, gets one generation.

Trigger: a generation is exported between two of its reads. The control publishes nothing.
"""

from lib import IS_CONTROL

import os
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import read_if_present


def check_promise():
    with start_cluster() as cluster:
        replica, observations = cluster.spawn_exporter(name="replica"), []
        cluster.write_file("trace", b"0")
        replica.wait_for_export(cluster.publish_archive())
        for counter in range(1, 5):
            directory = os.open(replica.export_directory, os.O_RDONLY)
            earlier = read_if_present(replica.export_directory / "trace")
            if not IS_CONTROL:
                cluster.write_file("trace", str(counter).encode())
                replica.wait_for_export(cluster.publish_archive())
            time.sleep(2)
            with open(os.open("trace", os.O_RDONLY, dir_fd=directory), "rb") as trace:
                observations.append((earlier, trace.read()))
        return all(earlier == later for earlier, later in observations), f"pairs of reads in one tree: {observations}"


run_check(check_promise)
