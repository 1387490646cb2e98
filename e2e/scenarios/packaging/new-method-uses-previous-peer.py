#!/usr/bin/env python3
"""O6, S13, M4: both releases work together, and a hold lasts until "unhold".

Trigger: this release runs "apt enable" (as in a container, or before the daemon's restart) while the gateway is a held peer of the previous release.
Expected: apt stays on the held generation, or "apt enable" refuses. The control upgrades the peer first.
"""
from lib import IS_CONTROL
import os
import time
from lib.apt import AptRoot
from lib.operations import run_scenario


def check_promise(swarm):
    swarm.start_servers()
    swarm.publish_archive([("hello", "1", 5000)])
    peer = swarm.start_peer(binary_path=os.environ["PKGSWARM_0_1_BINARY"])
    apt_root = AptRoot(swarm.directory / "apt", f"deb [trusted=yes] {swarm.mirror.url} stable main\n")
    apt_root.enable_gateway(peer, swarm.mirror.url).check_returncode()
    apt_root.update_lists().check_returncode()
    peer.run_command("hold")
    time.sleep(1.1)
    swarm.publish_archive([("hello", "2", 5000)])
    apt_root.update_lists().check_returncode()
    assert apt_root.get_candidate("hello") == "1"

    peer.binary_path = swarm.binary_path
    if IS_CONTROL:
        peer.stop_process()
        peer.start_process()
    apt_root.run_pkgswarm(swarm.binary_path, "enable", "--swarm", swarm.swarm_path, "--state-directory", peer.state_directory)
    apt_root.update_lists()
    candidate = apt_root.get_candidate("hello")
    findings = " ".join(" | ".join(peer.try_command("doctor", "--apt-root", apt_root.directory).stdout.splitlines()[:2]).split())
    return candidate == "1", f"apt's candidate is version {candidate}, the held one is 1; doctor: {findings}"


run_scenario(check_promise)
