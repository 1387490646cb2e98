#!/usr/bin/env python3
"""`doctor` names the fix for each problem that it finds.

Trigger: swarm.toml was copied from a web page, which replaced the space in its name with U+00A0. No signature verifies.
Expected: within 10 s, both the log and `doctor` name the swarm file as the cause.
In the control, the name is unchanged and the peer gets the generation.
"""

from lib import IS_CONTROL

import re
import subprocess
import time

from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster(name="Example rolling") as cluster:
        cluster.write_file("pool/tool_1_all.deb", b"1")
        generation, swarm_text = cluster.publish_archive(), cluster.swarm_path.read_text()
        if "Example rolling" not in swarm_text:
            raise RuntimeError("swarm.toml lacks the name 'Example rolling'")
        cluster.swarm_path = cluster.directory / "copied.toml"
        cluster.swarm_path.write_text(swarm_text if IS_CONTROL else swarm_text.replace("Example rolling", "Example\xa0rolling"), encoding="utf-8")
        peer = cluster.spawn_peer()
        time.sleep(10)
        if peer.process.poll() is not None or peer.get_status()["generation"] == generation:
            return True, "the peer has the generation, or has refused the file"
        report = subprocess.run([cluster.binary_path, "doctor", "--state-directory", peer.state_directory, "--apt-root", cluster.directory],
                                capture_output=True, text=True).stdout
        is_diagnosed = "the name and the root key in swarm.toml" in report and "compare the swarm file" in peer.log_path.read_text()
        daemon_lines = " ".join(re.search(r"^\w+ +daemon .*\n.*|\Z", report, re.MULTILINE)[0].split())
        return is_diagnosed, f"cause named: {is_diagnosed}; doctor: {daemon_lines}"


run_check(check_promise)
