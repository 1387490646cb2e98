#!/usr/bin/env python3
"""An upgrade of the package keeps the settings of `apt enable`.

Trigger: `--archive-url` names one source instead of the servers in swarm.toml, and the package is installed again.
Expected: `Archive-URLs` is unchanged. The control omits the second installation.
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
            root.run_shell(f"echo 'pkgswarm pkgswarm/enable-apt boolean false' | debconf-set-selections; {installation}; "
                           f"echo 'deb {ARCHIVE_URL} stable main' >>/etc/apt/sources.list; "
                           f"pkgswarm apt enable --archive-url {ARCHIVE_URL}").check_returncode()
            if not IS_CONTROL:
                root.run_shell(f"rm /etc/apt/pkgswarm-methods/check-withdrawals; {installation}").check_returncode()
            root.run_shell("test -x /etc/apt/pkgswarm-methods/check-withdrawals").check_returncode()
            archive_urls = root.run_shell("apt-config dump --format=%v Acquire::pkgswarm::Archive-URLs").stdout
            return archive_urls == ARCHIVE_URL, f"Archive-URLs: expected {ARCHIVE_URL}, actual {archive_urls}"


run_check(check_promise)
