#!/usr/bin/env python3
"""Preseeded answers "apply at the first installation and on dpkg-reconfigure".

Trigger: sharing = off and enable-apt = true are preseeded before the upgrade from an earlier release, which applies no answer.
With --missing-swarm they are preseeded for a first installation without swarm.toml, where apt cannot be enabled yet.
The answers are then preseeded again, followed by dpkg-reconfigure.
Expected: both take effect. The control omits the first preseeding.
Run it in a checkout, or set PKGSWARM_SOURCE_DIRECTORY.
"""
# variants: --missing-swarm
from lib import IS_CONTROL
import sys
import tomllib
from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import RELEASE_0_1, DebianRoot

ANSWERS = "printf 'pkgswarm pkgswarm/enable-apt boolean true\\npkgswarm pkgswarm/sharing select off\\n' | debconf-set-selections"
EARLIER_ANSWERS = "echo 'pkgswarm pkgswarm/sharing select lan' | debconf-set-selections"


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm()
        with DebianRoot(cluster.directory) as root:
            if "--missing-swarm" not in sys.argv:
                root.configure_swarm(cluster)
                root.run_shell(f"{EARLIER_ANSWERS}; dpkg --install {root.add_package(RELEASE_0_1)}").check_returncode()
            root.run_shell(f"{'true' if IS_CONTROL else ANSWERS}; dpkg --install {root.add_package()}").check_returncode()
            root.configure_swarm(cluster)
            root.run_shell(f"{ANSWERS}; dpkg-reconfigure pkgswarm").check_returncode()
            sharing = tomllib.loads((root.directory / "etc/pkgswarm/peer.toml.d/10-debconf.toml").read_text()).get("sharing", "internet")
            is_enabled = (root.directory / "etc/apt/apt.conf.d/00-pkgswarm").exists()
            return sharing == "off" and is_enabled, f"dpkg-reconfigure exit 0; sharing = {sharing}; apt enabled: {is_enabled}"


run_check(check_promise)
