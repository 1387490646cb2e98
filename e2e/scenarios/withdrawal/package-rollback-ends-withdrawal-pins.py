#!/usr/bin/env python3
"""A downgrade to the previous release works, and an undo and `apt disable` end the pins of a withdrawn candidate.

Trigger: while the upgrade of `base` is withdrawn, the pkgswarm package is rolled back to 0.3.0. The publisher undoes the withdrawal.
Expected: the candidate is version 2 after an update, and after the purge of pkgswarm. The control reinstalls the current package.
"""
from lib import IS_CONTROL

from lib.apt import parse_candidate
from lib.check import run_check
from lib.cluster import create_cluster
from lib.packaging import PREVIOUS_RELEASE, DebianRoot

PATH = "pool/base_2_all.deb"
INSTALL_SCRIPT = r"""mkdir -p /tmp/base/DEBIAN
printf 'Package: base\nVersion: 1\nArchitecture: all\nMaintainer: Test\nDescription: test\n' >/tmp/base/DEBIAN/control
dpkg-deb --build /tmp/base && dpkg --install /tmp/base.deb"""


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        cluster.publish_suite([("base", "2", 5000)])
        with DebianRoot(cluster.directory) as root:
            def read_candidate(script):
                result = root.run_shell(f"{script}; apt-get update; apt-cache policy base")
                assert not result.returncode, result.stderr
                return parse_candidate(result.stdout)

            root.configure_swarm(cluster)
            current, released = root.add_package(), root.add_package(PREVIOUS_RELEASE)
            root.run_shell(f"echo 'pkgswarm pkgswarm/enable-apt boolean true' | debconf-set-selections; dpkg --install {current}").check_returncode()
            cluster.origin.run_command("withdraw", PATH)
            peer = root.start_peer()
            assert read_candidate(INSTALL_SCRIPT) == "1", "base is not pinned"
            peer.terminate()
            peer.wait()
            root.run_shell(f"dpkg --install {current if IS_CONTROL else released}").check_returncode()
            cluster.origin.run_command("withdraw", "--undo", PATH)
            peer = root.start_peer()
            candidates = [read_candidate("true")]
            peer.terminate()
            peer.wait()
            candidates.append(read_candidate("dpkg --purge pkgswarm"))
            return candidates == ["2", "2"], f"candidates after the undo and the purge: expected ['2', '2'], actual {candidates}"


run_check(check_promise)
