#!/usr/bin/env python3
"""Removing the package stops its units, and a reinstallation starts the enabled ones, sockets first.

Trigger: the optional socket units of the tracker and the origin are enabled, and so is the peer of a named archive.
The package is removed and installed again.
Expected: no unit is active after the removal, and exactly the enabled ones after the reinstallation.
A fake systemctl records the active units, so the host needs no systemd. The control leaves the optional sockets disabled.
"""
from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import DebianRoot

# Like systemd, it refuses to start a socket whose service is active.
FAKE_SYSTEMCTL = """#!/bin/sh -e
for argument; do
    case $argument in
    -*) ;;
    *.socket | *.service)
        case $action in
        is-enabled) test -e "/run/enabled/$argument"; echo enabled ;;
        is-active) test -e "/run/active/$argument" ;;
        stop) rm -f "/run/active/$argument" ;;
        start | restart) test ! -e "/run/active/${argument%.socket}.service"; touch "/run/active/$argument" ;;
        esac ;;
    *) action=$argument ;;
    esac
done
"""


def check_promise():
    with create_cluster() as cluster:
        with DebianRoot(cluster.directory) as root:
            def list_active_units():
                return sorted(path.name for path in (root.directory / "run/active").iterdir())

            package_path = root.add_package()
            root.run_shell(f"dpkg --install {package_path}").check_returncode()
            enabled_units = sorted(path.name.replace("@", "@company") for path in root.directory.glob("lib/systemd/system/pkgswarm-*"))
            (root.directory / "etc/pkgswarm/archives/company").mkdir(parents=True)
            if IS_CONTROL:
                enabled_units.remove("pkgswarm-origin.socket")
                enabled_units.remove("pkgswarm-tracker.socket")
            (root.directory / "usr/bin/systemctl").write_text(FAKE_SYSTEMCTL)
            root.run_shell(f"""chmod 755 /usr/bin/systemctl; rm -f /usr/sbin/policy-rc.d; mkdir -p /run/systemd/system /run/enabled
            cd /run/enabled; touch {' '.join(enabled_units)}; cp -r /run/enabled /run/active
            dpkg --remove pkgswarm""").check_returncode()
            remaining_units = list_active_units()
            root.run_shell(f"dpkg --install {package_path}").check_returncode()
            return not remaining_units and list_active_units() == enabled_units, (
                f"active after the removal: {remaining_units}; after the reinstallation: {list_active_units()}")


run_check(check_promise)
