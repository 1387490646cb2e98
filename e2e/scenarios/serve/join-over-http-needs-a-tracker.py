#!/usr/bin/env python3
"""`join` over http installs only a roster that a tracker has confirmed (SRV7).

Trigger: the network replays a state from before the replacement of the only tracker, which has stopped.
With --released, the servers run the previous release, whose tracker sends no creation time, and nothing is replayed.
Expected: `join` exits 1, names that tracker and installs nothing. With --released it succeeds with a warning.
The control forwards the current state.
"""
# variants: --released
from lib import IS_CONTROL

import os
import subprocess
import sys

from lib.apt import AptRoot
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.process import format_output

STATE_PATH = ".pkgswarm/state"


def check_promise():
    is_released = "--released" in sys.argv and not IS_CONTROL
    with start_cluster(tracker_count=1, binary_path=os.environ["PKGSWARM_RELEASED_BINARY"] if is_released else None) as cluster:
        origin, is_replayed = cluster.origin, not IS_CONTROL and not is_released
        cluster.publish_suite([("hello", "1", 1000)])
        replacements = {STATE_PATH: origin.fetch_file(STATE_PATH)} if is_replayed else {}
        former_tracker = cluster.replace_tracker(0)
        network = Mirror(intercept=lambda handler: handler.send_content(
            200, replacements.get(handler.archive_path) or origin.fetch_file(handler.archive_path)))
        apt = AptRoot(cluster.directory / "machine", f"deb {origin.url} stable main\n")
        result = subprocess.run([cluster.tested_binary_path, "join", network.url, "--apt-root", apt.directory],
                                input="yes\n", text=True, capture_output=True, timeout=60)
        observed = (result.returncode, (apt.directory / "etc/pkgswarm/swarm.toml").exists(),
                    former_tracker.address in result.stderr, "creation time" in result.stderr)
        return observed == (int(is_replayed), not is_replayed, is_replayed, is_released), format_output(result)


run_check(check_promise)
