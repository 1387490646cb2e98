#!/usr/bin/env python3
"""PKG3: a purge deletes nothing that pkgswarm does not own.

Trigger: /etc/pkgswarm/archives is a symbolic link to the operator's configuration repository, and the package is purged.
Expected: the repository keeps the files that belong to no archive. The control only removes the package.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import CURRENT_BUILD, DebianRoot

OPERATOR_PATHS = ("README", ".git/HEAD")


def check_promise():
    with create_cluster() as cluster, DebianRoot(cluster.directory) as root:
        package_path = root.add_package(CURRENT_BUILD)
        root.run_shell(f"dpkg --install {package_path}; mkdir -p /srv/settings/.git; ln -s /srv/settings /etc/pkgswarm/archives").check_returncode()
        for path in OPERATOR_PATHS:
            (root.directory / "srv/settings" / path).write_text("the operator's only copy")
        root.run_shell(f"dpkg {'--remove' if IS_CONTROL else '--purge'} pkgswarm").check_returncode()
        deleted_paths = [path for path in OPERATOR_PATHS if not (root.directory / "srv/settings" / path).exists()]
        return not deleted_paths, f"deleted files in /srv/settings: expected [], actual {deleted_paths}"


run_check(check_promise)
