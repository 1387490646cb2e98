#!/usr/bin/env python3
"""`--archive-url` selects sources "instead of the swarm's servers", and the package keeps the settings of `apt enable` (PKG2).

Trigger: one source is enabled with `--archive-url`. Another source is a mirror of swarm.toml. `dpkg-reconfigure` runs with unchanged answers.
Expected: `Archive-URLs` is unchanged. The control reinstalls the package instead.
"""
from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import DebianRoot

ARCHIVE_URL = "http://127.0.0.4:8443/archive"


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm()
        with DebianRoot(cluster.directory) as root:
            root.configure_swarm(cluster)
            installation = f"dpkg --install {root.add_package()}"
            root.run_shell(f"{installation}; echo 'deb {ARCHIVE_URL} stable main' >>/etc/apt/sources.list; "
                           f"pkgswarm apt enable --archive-url {ARCHIVE_URL}").check_returncode()
            root.run_shell(installation if IS_CONTROL else "dpkg-reconfigure pkgswarm").check_returncode()
            archive_urls = root.run_shell("apt-config dump --format=%v Acquire::pkgswarm::Archive-URLs").stdout
            return archive_urls == ARCHIVE_URL, f"Archive-URLs: expected {ARCHIVE_URL}, actual {archive_urls}"


run_check(check_promise)
