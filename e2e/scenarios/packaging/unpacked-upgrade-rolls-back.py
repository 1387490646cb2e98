#!/usr/bin/env python3
"""apt works after a rollback to the previous release.

Trigger: an upgrade is unpacked but not configured when that release is installed, so dpkg does not run prerm.
Expected: `apt-get update` succeeds. The control configures the upgrade.
"""
from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import PREVIOUS_RELEASE, DebianRoot
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm()
        with DebianRoot(cluster.directory) as root:
            package_path, released_path = root.add_package(), root.add_package(PREVIOUS_RELEASE)
            root.configure_swarm(cluster)
            cluster.write_archive([("hello", "1", 5000)], cluster.mirror_directory)
            root.run_shell(f"""dpkg --install {package_path}; pkgswarm apt enable; apt-get update --error-on=any
            dpkg {'--install' if IS_CONTROL else '--unpack'} {package_path}; dpkg --install {released_path}""").check_returncode()
            result = root.run_shell("apt-get update; apt-cache show hello")
            return result.returncode == 0, f"apt-get update: {format_output(result)}"


run_check(check_promise)
