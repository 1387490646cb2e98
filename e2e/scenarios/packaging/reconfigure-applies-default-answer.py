#!/usr/bin/env python3
"""Preseeded answers apply on dpkg-reconfigure, which otherwise keeps the administrator's edits.

Trigger: an earlier release was installed with sharing = lan and enable-apt = true, and the package is upgraded.
Then sharing = internet and enable-apt = false are preseeded, followed by dpkg-reconfigure.
With --edit nothing is preseeded: the administrator sets sharing = "off" in the drop-in and runs `pkgswarm apt disable`.
Expected: sharing has the later value and apt is disabled. The control starts from the current release.
Run it in a checkout, or set PKGSWARM_SOURCE_DIRECTORY.
"""
# variants: --edit
from lib import IS_CONTROL
import sys
import tomllib
from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import RELEASE_0_1, DebianRoot

PRESEED = "printf 'pkgswarm pkgswarm/enable-apt boolean %s\\npkgswarm pkgswarm/sharing select %s\\n' {} {} | debconf-set-selections"
DROP_IN = "etc/pkgswarm/peer.toml.d/10-debconf.toml"


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm()
        with DebianRoot(cluster.directory) as root:
            root.configure_swarm(cluster)
            package_path = root.add_package()
            first_path = package_path if IS_CONTROL else root.add_package(RELEASE_0_1)
            root.run_shell(f"{PRESEED.format('true', 'lan')}; dpkg --install {first_path}; dpkg --install {package_path}").check_returncode()
            root.run_shell(f"grep lan /{DROP_IN}; test -f /etc/apt/apt.conf.d/00-pkgswarm").check_returncode()
            if "--edit" in sys.argv:
                expected, change = "off", f"sed -i 's/\"lan\"/\"off\"/' /{DROP_IN}; pkgswarm apt disable"
            else:
                expected, change = "internet", PRESEED.format("false", "internet")
            root.run_shell(f"{change}; dpkg-reconfigure pkgswarm").check_returncode()
            sharing = tomllib.loads((root.directory / DROP_IN).read_text()).get("sharing", "internet")
            is_enabled = (root.directory / "etc/apt/apt.conf.d/00-pkgswarm").exists()
            return sharing == expected and not is_enabled, f"sharing: expected {expected}, actual {sharing}; apt enabled: {is_enabled}"


run_check(check_promise)
