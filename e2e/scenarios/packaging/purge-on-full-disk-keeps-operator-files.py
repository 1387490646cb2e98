#!/usr/bin/env python3
"""Nothing deletes what it does not own: a purge keeps the operator's files in an export.

Trigger: /tmp fills up while postrm writes its list of the store's inodes there, so the list ends inside a line.
Expected: the operator's file in the export stays. The control has enough space in /tmp.
Run it in a checkout, or set PKGSWARM_SOURCE_DIRECTORY.
"""
from lib import IS_CONTROL

import re

from lib.check import run_check
from lib.cluster import start_cluster
from lib.packaging import DebianRoot
from lib.process import format_output, run_command

PAGE_SIZE = 4096


def check_promise():
    with start_cluster(has_mirror=True, origin_arguments=("--delta-threads", "0")) as cluster, DebianRoot(cluster.directory) as root:
        root.configure_swarm(cluster)
        generation = cluster.publish_suite([(f"p{index}", "1", 100) for index in range(3000)])
        root.run_shell(f"dpkg --install {root.add_package()}; dpkg --remove pkgswarm").check_returncode()
        state_directory = root.directory / "var/lib/pkgswarm-peer"
        state_directory.mkdir(parents=True)
        run_command("mount", "-t", "tmpfs", "none", state_directory)
        exporter = cluster.create_peer("--prefetch", "all", "--export-directory", state_directory / "export")
        exporter.state_directory = state_directory
        exporter.start_process().wait_for_export(generation, 120)
        exporter.stop_process()
        image_path = state_directory / "export/netinst.iso"
        image_path.write_text("installation image that exists nowhere else")

        # About half of all sizes end the list before a line's inode number.
        listing = run_command("find", state_directory / "store", "-type", "f", "-printf", "//%D:%i//\n")
        free_bytes = 10 << 20 if IS_CONTROL else next(size for size in range(PAGE_SIZE, len(listing), PAGE_SIZE)
                                                      if re.fullmatch(r"/|//\d*:?", listing[:size].rpartition("\n")[2]))
        run_command("mount", "-t", "tmpfs", "-o", f"size={free_bytes},huge=never", "none", root.directory / "tmp")
        result = root.run_shell("dpkg --purge pkgswarm")
        return image_path.exists(), f"the operator's file exists: {image_path.exists()}; /tmp had {free_bytes} bytes; {format_output(result, 250)!r}"


run_check(check_promise)
