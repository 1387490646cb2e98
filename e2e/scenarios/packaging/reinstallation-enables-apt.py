#!/usr/bin/env python3
"""A hold lasts until unhold, which requires that apt uses the installed peer if pkgswarm/enable-apt is true.

Trigger: the package is removed, which keeps the peer's state and hold, and fleet.md's installation is repeated with enable-apt true.
Expected: apt uses the peer again. The control repeats the installation without the removal.
"""
from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import DebianRoot


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm()
        with DebianRoot(cluster.directory) as root:
            root.configure_swarm(cluster)
            installation = f"echo 'pkgswarm pkgswarm/enable-apt boolean true' | debconf-set-selections; dpkg --install {root.add_package()}"
            root.run_shell(f"{installation}; test -f /etc/apt/apt.conf.d/00-pkgswarm").check_returncode()
            if not IS_CONTROL:
                root.run_shell("dpkg --remove pkgswarm").check_returncode()
            root.run_shell(installation).check_returncode()
            is_enabled = (root.directory / "etc/apt/apt.conf.d/00-pkgswarm").exists()
            answer = root.run_shell("debconf-show pkgswarm | grep enable-apt").stdout.strip()
            return is_enabled, f"debconf has '{answer}'; apt enabled: {is_enabled}"


run_check(check_promise)
