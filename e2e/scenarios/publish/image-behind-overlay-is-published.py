#!/usr/bin/env python3
"""A publish has the content of an archive that is an image, whatever the previous image was.

Trigger: as in replaced-image-is-published.py, but the image is the lower layer of an overlay, which lets the origin write
`.pkgswarm/`. With --writable, it is mounted with the default options of `mount -o loop` instead.
Expected: the origin serves the new bytes. In the control, that file has other times too.
"""
# variants: --writable
# slow
from lib import IS_CONTROL

import sys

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
        image_path, tree, lower, upper, work = (cluster.directory / name for name in ("archive.img", "tree", "lower", "upper", "work"))
        cluster.archive_directory.rename(tree)
        for directory in (cluster.archive_directory, lower, upper, work):
            directory.mkdir()
            cluster.exit_stack.callback(detach_mount, directory)
        run_command("mke2fs", "-q", "-t", "ext4", "-O", "^inline_data", "-d", tree, image_path, "16M")
        first_image = image_path.read_bytes()

        def publish_image():
            if "--writable" in sys.argv:
                run_command("mount", "-o", "loop", image_path, cluster.archive_directory)
            else:
                run_command("mount", "-o", "loop,ro", image_path, lower)
                run_command("mount", "-t", "overlay", "-o", f"lowerdir={lower},upperdir={upper},workdir={work}", "overlay",
                            cluster.archive_directory)
            result = cluster.publish_once()
            detach_mount(cluster.archive_directory)
            detach_mount(lower)
            return result

        publish_image()
        image_path.unlink()
        image_path.write_bytes(first_image.replace(b"first content", b"other content"))
        if IS_CONTROL:
            run_command("debugfs", "-w", "-R", f"set_inode_field /{PATH} ctime 20200101", image_path)
        result = publish_image()
        is_served = cluster.origin.request_path(PATH) == (200, compute_hash(b"other content"))
        return is_served, f"the publish has changed_file_count={result['changed_file_count']}; the new bytes are served: {is_served}"


run_check(check_promise)
