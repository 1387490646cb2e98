#!/usr/bin/env python3
"""SIGTERM stops the origin, even if the kernel does not interrupt its read of the archive.

Trigger: the archive's file system, a FUSE server, receives a request of the origin and never answers it. No signal ends that wait.
Expected: the origin exits with code 0 within 15 s of SIGTERM. The control keeps the archive available.
"""
# expected-failure: the origin's exit code 15 s after SIGTERM: None
from lib import IS_CONTROL

import ctypes
import os
import select
import struct

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import detach_mount

REQUEST_TIMEOUT_S = 60


def block_next_access(descriptor, directory):
    """Mounts the FUSE connection descriptor at directory, and returns once it has received the first access."""
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    assert ctypes.CDLL(None).mount(b"test", bytes(directory), b"fuse", 0, options) == 0, "mount failed"
    _, _, request_id = struct.unpack_from("<2IQ", os.read(descriptor, 1 << 20))
    init_reply = struct.pack("<4I2HI40x", 7, 31, 0, 0, 0, 0, 65536)
    os.write(descriptor, struct.pack("<IiQ", 16 + len(init_reply), 0, request_id) + init_reply)
    # The origin polls the archive every 5 s.
    assert select.select([descriptor], [], [], REQUEST_TIMEOUT_S)[0], f"no access within {REQUEST_TIMEOUT_S} s"
    os.read(descriptor, 1 << 20)


def check_promise():
    with start_cluster(origin_arguments=("--delta-threads", "0")) as cluster:
        cluster.publish_suite([("hello", "1", 5000)])
        process = cluster.origin.process
        with open("/dev/fuse", "r+b", buffering=0) as device:
            if not IS_CONTROL:
                cluster.exit_stack.callback(detach_mount, cluster.archive_directory)
                block_next_access(device.fileno(), cluster.archive_directory)
            process.terminate()
            try_wait_until(lambda: process.poll() is not None, 15)
            exit_code = process.poll()
        return exit_code == 0, f"the origin's exit code 15 s after SIGTERM: {exit_code}"


run_check(check_promise)
