#!/usr/bin/env python3
"""PKG3: no removal crosses a mount.

Trigger: /etc/pkgswarm/archives/company is a bind mount of the operator's repository, and the package is purged in a chroot without /proc.
With --parent, /proc is mounted, and the mount is /etc/pkgswarm/archives itself.
Expected: the repository keeps its files. The control has /proc, and mounts at company.
"""
# variants: --parent
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import DebianRoot
from lib.process import format_output, run_command

MOUNTS_PARENT = "--parent" in sys.argv


def check_promise():
    with create_cluster() as cluster, DebianRoot(cluster.directory) as root:
        root.run_shell(f"dpkg --install {root.add_package()}; mkdir -p /etc/pkgswarm/archives/company /srv/settings; dpkg --remove pkgswarm").check_returncode()
        notes_path = root.directory / "srv/settings/notes"
        notes_path.write_text("the operator's only copy")
        mount_point = "etc/pkgswarm/archives" if MOUNTS_PARENT and not IS_CONTROL else "etc/pkgswarm/archives/company"
        run_command("mount", "--bind", notes_path.parent, root.directory / mount_point)
        if not MOUNTS_PARENT and not IS_CONTROL:
            run_command("umount", root.directory / "proc")
        result = root.run_shell("dpkg --purge pkgswarm")
        return notes_path.exists(), f"the operator's file exists: expected True, actual {notes_path.exists()}; {format_output(result, 300)!r}"


run_check(check_promise)
