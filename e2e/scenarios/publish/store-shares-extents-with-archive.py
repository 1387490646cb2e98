#!/usr/bin/env python3
"""The origin stores a reflink where the file system has them, and a later write to the archive does not reach it.

Trigger: the archive and the state directory are on one XFS file system. A published file is then overwritten in place.
Expected: the publish needs less than half of the file's size, and the origin serves the published bytes.
In the control that file system has no reflinks, and the publish needs the whole size.
"""
from lib import IS_CONTROL
import os
import shutil
from lib.archive import compute_hash
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import run_command

PATH, SIZE = "large", 32 << 20


def check_promise():
    with create_cluster() as cluster:
        image_path, disk_directory = cluster.directory / "disk.img", cluster.directory / "disk"
        run_command("truncate", "-s", "512M", image_path)
        run_command("mkfs.xfs", "-q", "-m", f"reflink={int(not IS_CONTROL)}", image_path)
        disk_directory.mkdir()
        run_command("mount", "-o", "loop", image_path, disk_directory)
        cluster.exit_stack.callback(run_command, "umount", "--lazy", disk_directory)
        cluster.initialize_swarm(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        origin, cluster.archive_directory = cluster.origin, disk_directory / "archive"
        origin.state_directory = shutil.move(origin.state_directory, disk_directory / "origin")
        cluster.start_servers()
        content = cluster.write_file(PATH, os.urandom(SIZE))
        run_command("sync", "-f", disk_directory)
        previous_size = shutil.disk_usage(disk_directory).used
        cluster.publish_once()
        added_size = shutil.disk_usage(disk_directory).used - previous_size
        with open(cluster.archive_directory / PATH, "r+b") as file:
            file.write(bytes(SIZE))
        is_served = origin.request_path(PATH) == (200, compute_hash(content))
        return is_served and (added_size < SIZE / 2) != IS_CONTROL, (
            f"the publish of {SIZE} bytes needed {added_size}; the origin serves the published bytes: {is_served}")


run_check(check_promise)
