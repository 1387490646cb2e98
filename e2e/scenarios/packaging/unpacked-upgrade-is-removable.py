#!/usr/bin/env python3
"""Removing the package stops the peer and ends apt's use of it, and a reinstallation restores that use.

Trigger: an upgrade is unpacked but not configured when the package is removed, so dpkg does not run prerm.
Expected: no unit is active and /etc/apt has no file of pkgswarm. A fake systemctl records the active units.
The control configures the upgrade.
"""
from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import DebianRoot

FAKE_SYSTEMCTL = """#!/bin/sh
case " $* " in
*" stop "*) for argument; do rm -f "/run/active/$argument"; done ;;
esac
"""


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm()
        with DebianRoot(cluster.directory) as root:
            package_path, settings_path = root.add_package(), root.directory / "etc/apt/apt.conf.d/00-pkgswarm"
            root.configure_swarm(cluster)
            root.run_shell(f"dpkg --install {package_path}; pkgswarm apt enable --gateway 127.0.0.1:7999").check_returncode()
            expected_settings = settings_path.read_text()
            (root.directory / "usr/bin/systemctl").write_text(FAKE_SYSTEMCTL)
            root.run_shell(f"""chmod 755 /usr/bin/systemctl; rm -f /usr/sbin/policy-rc.d; mkdir -p /run/systemd/system /run/active
            touch /run/active/pkgswarm-peer.socket /run/active/pkgswarm-peer.service
            dpkg {'--install' if IS_CONTROL else '--unpack'} {package_path}; dpkg --remove pkgswarm""").check_returncode()
            remaining_names = sorted(path.name for path in [*root.directory.glob("etc/apt/**/*pkgswarm*"), *root.directory.glob("run/active/*")])
            root.run_shell(f"dpkg --install {package_path}").check_returncode()
            is_restored = settings_path.exists() and settings_path.read_text() == expected_settings
            return is_restored and not remaining_names, f"after the removal: {remaining_names}; settings restored: {is_restored}"


run_check(check_promise)
