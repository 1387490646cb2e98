#!/usr/bin/env python3
"""SIGTERM stops an idle origin cleanly.

Trigger: the archive's file system stops answering, as a lost network mount does. No command runs.
Expected: the origin exits with code 0 within 15 s of SIGTERM. The control keeps the archive available.
"""
from lib import IS_CONTROL
import os
import time
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.process import run_command


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)])
        descriptor, process = os.open("/dev/fuse", os.O_RDWR), cluster.origin.process
        if not IS_CONTROL:
            run_command("mount", "-i", "-t", "fuse", "-o", f"fd={descriptor},rootmode=40000,user_id=0,group_id=0",
                        "none", cluster.archive_directory, pass_fds=[descriptor])
        # The origin polls the archive every 5 s.
        time.sleep(6)
        process.terminate()
        try_wait_until(lambda: process.poll() is not None, 15)
        exit_code = process.poll()
        os.close(descriptor)
        if not IS_CONTROL:
            run_command("umount", "--lazy", cluster.archive_directory)
        return exit_code == 0, f"the origin's exit code 15 s after SIGTERM: {exit_code}"


run_check(check_promise)
