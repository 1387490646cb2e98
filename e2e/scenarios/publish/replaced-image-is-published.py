#!/usr/bin/env python3
"""A publish has the content of an archive that is a read-only image, whatever the previous image was.

Trigger: the archive is an ext4 image with fixed times. The next one differs only in the bytes of one file.
Expected: the origin serves the new bytes. In the control, that file has other times too.
"""
from lib import IS_CONTROL

from lib.archive import compute_hash
from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import detach_mount
from lib.process import run_command

PATH = "README"


def check_promise():
    with start_cluster(has_mirror=False) as cluster:
        cluster.write_archive([("hello", "1", 5000)])
        cluster.write_file(PATH, b"first content")
        image_path, tree_directory = cluster.directory / "archive.img", cluster.directory / "tree"
        cluster.archive_directory.rename(tree_directory)
        cluster.archive_directory.mkdir()
        run_command("mke2fs", "-q", "-t", "ext4", "-O", "^inline_data", "-d", tree_directory, image_path, "16M")
        cluster.exit_stack.callback(detach_mount, cluster.archive_directory)
        run_command("mount", "-o", "loop,ro", image_path, cluster.archive_directory)
        cluster.publish_once()
        run_command("umount", cluster.archive_directory)
        image_path.write_bytes(image_path.read_bytes().replace(b"first content", b"other content"))
        if IS_CONTROL:
            run_command("debugfs", "-w", "-R", f"set_inode_field /{PATH} ctime 20200101", image_path)
        run_command("mount", "-o", "loop,ro", image_path, cluster.archive_directory)
        result = cluster.publish_once()
        is_served = cluster.origin.request_path(PATH) == (200, compute_hash(b"other content"))
        return is_served, f"the publish has changed_file_count={result['changed_file_count']}; the new bytes are served: {is_served}"


run_check(check_promise)
