#!/usr/bin/env python3
"""`serve` refuses invalid settings before it creates a swarm, and never takes over a swarm with its own archive.

Trigger: credentials in the URL, a suite outside dists/, an invalid or empty keyring, a zero interval, and the state directory of `init`.
Expected: exit code 78, the key's name, no password, and no new file. The control has valid settings, and runs.
"""
from lib import IS_CONTROL

import subprocess

from lib.check import run_check
from lib.cluster import create_cluster
from lib.upstream import UpstreamSite


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False, tracker_count=1)
        origin_directory = cluster.origin.state_directory
        site = UpstreamSite(cluster)
        if IS_CONTROL:
            return site.serve.start_process().is_running, "serve runs"
        settings = [("upstream", "http://user:secret@127.0.0.2/debian"), ("upstream", "http://127.0.0.2/debian?token=secret"), ("suite", "../stable"),
                    ("suite", "./"), ("keyring", cluster.root_key_path), ("keyring", "/dev/null"), ("interval", "0s"), ("state-directory", origin_directory)]
        previous_paths = sorted(cluster.directory.rglob("*"))
        for key, value in settings:
            result = subprocess.run([*site.serve.format_command(), f"--{key}={value}"], text=True, capture_output=True, timeout=30)
            if result.returncode != 78 or f"{key} = " not in result.stderr or "secret" in result.stderr or sorted(cluster.directory.rglob("*")) != previous_paths:
                return False, f"--{key} {value}: expected exit 78 and no new file, actual exit {result.returncode}: {result.stderr!r}"
        return True, "each invalid setting was refused"


run_check(check_promise)
