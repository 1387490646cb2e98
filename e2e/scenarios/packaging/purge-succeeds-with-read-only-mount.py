#!/usr/bin/env python3
"""A purge succeeds, and deletes only the peers' state (PKG3).

Trigger: a directory is mounted read-only in the export.
Expected: `dpkg --purge` exits 0. The control omits the mount.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import DebianRoot
from lib.process import format_output, run_command


def check_promise():
    with create_cluster() as cluster, DebianRoot(cluster.directory) as root:
        root.run_shell(f"dpkg --install {root.add_package()}").check_returncode()
        mount_point, image_directory = root.directory / "var/lib/pkgswarm-peer/export/images", cluster.directory / "images"
        mount_point.mkdir(parents=True)
        image_directory.mkdir()
        (image_directory / "installer.iso").write_text("image")
        if not IS_CONTROL:
            run_command("mount", "--bind", "-o", "ro", image_directory, mount_point)
        result = root.run_shell("dpkg --purge pkgswarm")
        return result.returncode == 0, f"dpkg --purge: {format_output(result, 160)}"


run_check(check_promise)
