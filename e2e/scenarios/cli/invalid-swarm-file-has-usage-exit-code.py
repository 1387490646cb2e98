#!/usr/bin/env python3
"""An invalid configuration stops the daemon with exit code 78, so that systemd does not restart it.

Trigger: swarm.toml is empty, or still has the Markdown fence of the page that it was copied from; origin.toml lacks `listen`.
Expected: exit code 78 each time. In the control, the fence is in peer.toml.
"""

from lib import IS_CONTROL

import subprocess

from lib.check import run_check
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        swarm_text, path = cluster.swarm_path.read_text(), cluster.directory / "typed.toml"
        cases = {"fenced peer.toml": ("```toml\nmdns = false\n```\n", "peer", "--swarm", cluster.swarm_path, "--config")} if IS_CONTROL else {
            "empty swarm.toml": ("", "peer", "--swarm"),
            "fenced swarm.toml": (f"```toml\n{swarm_text}```\n", "peer", "--swarm"),
            "origin.toml without listen": ('log-level = "warn"\n', "origin", "--config"),
        }
        exit_codes = {}
        for name, (text, *arguments) in cases.items():
            path.write_text(text)
            exit_codes[name] = subprocess.run([cluster.binary_path, *arguments, path, "--state-directory", cluster.directory / "daemon"],
                                              capture_output=True, timeout=20).returncode
        return set(exit_codes.values()) == {78}, f"exit codes: {exit_codes}"


run_check(check_promise)
