#!/usr/bin/env python3
"""The previous generation's tree stays intact for a running rsync until the next switch.

Trigger: a reader enters the export while `verify` refreshes it. Only one generation is then published.
Expected: the reader still gets the file of its generation. The control enters after the refresh.
"""

from lib import IS_CONTROL

import os
import threading
import time

from lib.check import run_check
from lib.cluster import start_cluster


def open_during_refresh(replica):
    """Returns a descriptor of the first other tree that becomes the export, or of the usual one after 15 s."""
    usual_inode, deadline = replica.export_directory.stat().st_ino, time.monotonic() + 15
    verification = threading.Thread(target=replica.run_command, args=("verify",))
    verification.start()
    while os.fstat(directory := os.open(replica.export_directory, os.O_RDONLY)).st_ino == usual_inode and time.monotonic() < deadline:
        os.close(directory)
    verification.join()
    return directory


def check_promise():
    with start_cluster() as cluster:
        replica = cluster.spawn_exporter(name="replica")
        for index in range(1500):
            cluster.write_file(f"pool/p{index}/p_{index}_all.deb", str(index).encode())

        def export_version(version):
            cluster.write_file("trace", version)
            replica.wait_for_export(cluster.publish_archive())
            time.sleep(3)

        export_version(b"0")
        directory = open_during_refresh(replica)
        time.sleep(5)
        if IS_CONTROL:
            directory = os.open(replica.export_directory, os.O_RDONLY)
        export_version(b"1")
        try:
            content = os.read(os.open("trace", os.O_RDONLY, dir_fd=directory), 10)
        except FileNotFoundError:
            content = None
        return content == b"0", f"after one switch, the reader of version b'0' gets {content}"


run_check(check_promise)
