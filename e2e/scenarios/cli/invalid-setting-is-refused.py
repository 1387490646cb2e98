#!/usr/bin/env python3
# variants: --listen
"""An invalid value stops the daemon with exit code 78, and names the file and the key.

Trigger: a peer's region has 65 bytes, for which every tracker closes the connection.
With --listen, its listen is "systemd", which only servers support.
Expected: exit code 78 within 10 s. The control sets an invalid sharing instead.
"""
from lib import IS_CONTROL
import subprocess
import sys
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(tracker_count=1)
        key, value = ("sharing", "all") if IS_CONTROL else ("listen", "systemd") if "--listen" in sys.argv else ("region", "x" * 65)
        settings = {"listen": "127.0.0.1:9978", "swarm": cluster.swarm_path, "state-directory": cluster.directory / "peer", key: value}
        config_path = cluster.directory / "peer.toml"
        config_path.write_text("".join(f'{name} = "{text}"\n' for name, text in settings.items()))
        result = subprocess.run(["timeout", "10", cluster.binary_path, "peer", "--config", config_path, "--log-level", "warn"],
                                text=True, capture_output=True)
        return result.returncode == 78 and f"peer.toml: {key}" in result.stderr, f"invalid {key}: {format_output(result, 150)}"


run_check(check_promise)
