#!/usr/bin/env python3
"""An invalid configuration exits 78, so that systemd does not restart the peer until its start limit refuses the corrected one.

Trigger: export-directory names a directory with the operator's own files. With --swarm-file, swarm.toml has a syntax error instead.
Expected: exit code 78. The control has an invalid value of sharing.
"""
# variants: --swarm-file
from lib import IS_CONTROL
import subprocess
import sys
from lib.check import run_check
from lib.cluster import create_cluster
from lib.process import format_output


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm()
        cluster.write_archive([("hello", "1", 5000)])
        settings = f'swarm = "{cluster.swarm_path}"\nlisten = "127.0.0.1:0"\nhttp-listen = "127.0.0.1:0"\n'
        if IS_CONTROL:
            settings += 'sharing = "all"\n'
        elif "--swarm-file" in sys.argv:
            cluster.swarm_path.write_text(cluster.swarm_path.read_text() + "invalid\n")
        else:
            settings += f'prefetch = "all"\nexport-directory = "{cluster.archive_directory}"\n'
        (cluster.directory / "peer.toml").write_text(settings)
        result = subprocess.run([cluster.binary_path, "peer", "--state-directory", cluster.directory / "peer", "--config", cluster.directory / "peer.toml"],
                                text=True, capture_output=True, timeout=60)
        return result.returncode == 78, f"the peer stops with {format_output(result)}"


run_check(check_promise)
