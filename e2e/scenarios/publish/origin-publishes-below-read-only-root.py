#!/usr/bin/env python3
"""An origin publishes if its state directory is writable.

Trigger: the state directory is a writable mount, whose mount point lies in a file system without fsync for directories:
EROFS, as the read-only root of an appliance or a container image.
Expected: the publish exits 0. In the control, the mount point lies in a read-only tmpfs.
"""
from lib import IS_CONTROL

import itertools
import struct

from lib.check import run_check
from lib.cluster import create_cluster
from lib.disk import detach_mount
from lib.process import format_output, run_command


def encode_erofs_image():
    """Returns an image of 4 blocks whose root has the empty directory "state"."""
    def encode_directory(entries):
        offsets = itertools.accumulate((len(name) for name, _ in entries), initial=12 * len(entries))
        return b"".join(struct.pack("<QHBx", inode, offset, 2) for (_, inode), offset in zip(entries, offsets)) + b"".join(
            name for name, _ in entries)

    directories = [encode_directory([(b".", 1), (b"..", 1), (b"state", 2)]), encode_directory([(b".", 2), (b"..", 1)])]
    superblock = bytes(1024) + struct.pack("<IIIBBHQQIII", 0xE0F5E1E2, 0, 0, 12, 0, 1, 2, 0, 0, 4, 1)
    inodes = bytes(32) + b"".join(struct.pack("<HHHHIIII8x", 0, 0, 0o40755, 2, len(content), 0, 2 + index, 1 + index)
                                  for index, content in enumerate(directories))
    return b"".join(block.ljust(4096, b"\0") for block in (superblock, inodes, *directories))


def mount_parent(cluster, parent):
    if IS_CONTROL:
        run_command("mount", "-t", "tmpfs", "tmpfs", parent)
        (parent / "state").mkdir()
        run_command("mount", "-o", "remount,ro", parent)
    else:
        (cluster.directory / "root.img").write_bytes(encode_erofs_image())
        run_command("mount", "-t", "erofs", "-o", "loop,ro", cluster.directory / "root.img", parent)


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False)
        parent = cluster.directory / "parent"
        parent.mkdir()
        mount_parent(cluster, parent)
        cluster.exit_stack.callback(detach_mount, parent)
        run_command("mount", "--bind", cluster.origin.state_directory, parent / "state")
        cluster.origin.state_directory = parent / "state"
        cluster.start_servers()
        cluster.write_archive([("hello", "1", 2000)])
        result = cluster.try_publish()
        return result.returncode == 0, f"publish: {format_output(result, 300)}"


run_check(check_promise)
