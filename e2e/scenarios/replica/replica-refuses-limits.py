#!/usr/bin/env python3
"""A replica stores and serves every file, so it refuses holds, size limits and architecture filters.

Expected: each such setting ends the start with an error that names it, and `hold` fails. The key is also a setting of peer.toml.
"""

import subprocess

from lib.check import run_check
from lib.cluster import start_cluster
from lib.replica import publish_version

SETTINGS = {"prefetch": "installed", "max-store-size": "1GB", "architecture": "amd64", "sharing": "off", "max-upload-rate": "1MB/s",
            "monthly-upload-limit": "1GB"}


def check_promise():
    with start_cluster(replica_count=1) as cluster:
        replica, = cluster.replicas
        publish_version(cluster, 1)
        replica.wait_for_generation(cluster.first_generation)
        results = {"hold": replica.try_command("hold")}
        replica.stop_process()
        for name, value in SETTINGS.items():
            results[name] = subprocess.run([*replica.format_command(), f"--{name}={value}"], capture_output=True, text=True, timeout=30)
        config_path = cluster.directory / "peer.toml"
        config_path.write_text(f'prefetch = "all"\nkey = "{cluster.directory}/keys/replicas/0.key"\n')
        replica.arguments = (*cluster.list_peer_arguments(replica.gateway_address), "--config", config_path)
        replica.start_process()
        publish_version(cluster, 2)
        accepted = {name: result.stderr for name, result in results.items() if result.returncode == 0 or name not in result.stderr}
        return not accepted and replica.get_status()["replica_address"] == replica.address, f"not refused by name: {accepted}"


run_check(check_promise)
