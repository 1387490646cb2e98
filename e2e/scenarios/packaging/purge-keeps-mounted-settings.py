#!/usr/bin/env python3
"""No removal crosses a mount.

Trigger: /etc/pkgswarm/archives/company is a bind mount of the operator's configuration repository, and the package is purged.
Expected: the repository keeps its files, as it does after `leave`. The control only removes the package.
Run it in a checkout, or set PKGSWARM_SOURCE_DIRECTORY.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import DebianRoot
from lib.process import format_output, run_command


def check_promise():
    with create_cluster() as cluster, DebianRoot(cluster.directory) as root:
        root.run_shell(f"dpkg --install {root.add_package()}; mkdir -p /etc/pkgswarm/archives/company /srv/settings").check_returncode()
        notes_path = root.directory / "srv/settings/notes"
        notes_path.write_text("the operator's only copy")
        run_command("mount", "--bind", notes_path.parent, root.directory / "etc/pkgswarm/archives/company")
        result = root.run_shell(f"dpkg {'--remove' if IS_CONTROL else '--purge'} pkgswarm")
        return notes_path.exists() and result.returncode == 0, f"the operator's file exists: {notes_path.exists()}; {format_output(result, 300)!r}"


run_check(check_promise)
