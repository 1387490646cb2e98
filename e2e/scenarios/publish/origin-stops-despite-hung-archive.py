#!/usr/bin/env python3
"""K8: SIGTERM stops an idle origin cleanly.

Trigger: the archive's file system stops answering, as a lost network mount does. No command runs.
Expected: the origin exits with code 0 within 15 s of SIGTERM. The control keeps the archive available.
"""
from lib import IS_CONTROL
import os
import time
from lib.cluster import run_command
from lib.operations import is_reached, run_scenario


def check_promise(swarm):
    swarm.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000)])
    descriptor, process = os.open("/dev/fuse", os.O_RDWR), swarm.origin.process
    if not IS_CONTROL:
        run_command("mount", "-i", "-t", "fuse", "-o", f"fd={descriptor},rootmode=40000,user_id=0,group_id=0",
                    "none", swarm.archive_directory, pass_fds=[descriptor])
    # The origin polls the archive every 5 s.
    time.sleep(6)
    process.terminate()
    is_reached(lambda: process.poll() is not None, 15)
    exit_code = process.poll()
    os.close(descriptor)
    if not IS_CONTROL:
        run_command("umount", "--lazy", swarm.archive_directory)
    return exit_code == 0, f"the origin's exit code 15 s after SIGTERM: {exit_code}"


run_scenario(check_promise)
