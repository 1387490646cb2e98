#!/usr/bin/env python3
"""`doctor` prints only fixes that apply.

Trigger: `doctor` runs on the state directory of a healthy origin. With --unprivileged, a user without permission runs it
for a healthy peer that apt uses. With --stopped-origin, the origin is stopped.
Expected: no fix says to enable apt or to restart the peer. In the control, root runs it for that peer.
"""
# variants: --unprivileged --stopped-origin
from lib import IS_CONTROL

import re
import subprocess
import sys

from lib.apt import AptRoot
from lib.check import run_check
from lib.cluster import create_cluster

IS_UNPRIVILEGED = "--unprivileged" in sys.argv and not IS_CONTROL


def check_promise():
    with create_cluster() as cluster:
        cluster.directory.chmod(0o755)
        cluster.start_servers(tracker_count=1)
        generation, peer = cluster.publish_suite([("hello", "1", 5000)]), cluster.start_peer()
        peer.wait_for_generation(generation)
        root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {cluster.mirror.url} stable main\n")
        node = peer if IS_CONTROL or IS_UNPRIVILEGED else cluster.origin
        if node is not peer and "--stopped-origin" in sys.argv:
            node.stop_process()
        if node is peer:
            root.run_pkgswarm(cluster.binary_path, "enable", "--archive-url", cluster.mirror.url, "--gateway", peer.http_address,
                              "--state-directory", peer.state_directory).check_returncode()
        report = subprocess.run([cluster.binary_path, "doctor", "--apt-root", root.directory, "--state-directory", node.state_directory],
                                text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                **({"user": 65534, "group": 65534, "extra_groups": []} if IS_UNPRIVILEGED else {})).stdout
        print(report)
        assert report, "doctor printed nothing"
        fixes = re.findall(r"fix:.*(?:apt enable|restart(?! pkgswarm-origin)).*", report)
        return not fixes, f"fixes that do not apply: {fixes}"


run_check(check_promise)
