#!/usr/bin/env python3
"""K7: an invalid configuration exits 78, so that systemd does not restart the peer until its start limit refuses the corrected one.

Trigger: export-directory names a directory with the operator's own files. With --swarm-file, swarm.toml has a syntax error instead.
Expected: exit code 78. The control has an invalid value of sharing.
"""
# variants: --swarm-file
from lib import IS_CONTROL
import subprocess
import sys
from lib.operations import format_output, run_scenario


def check_promise(swarm):
    swarm.create_swarm()
    swarm.write_archive([("hello", "1", 5000)])
    settings = f'swarm = "{swarm.swarm_path}"\nlisten = "127.0.0.1:0"\nhttp-listen = "127.0.0.1:0"\n'
    if IS_CONTROL:
        settings += 'sharing = "all"\n'
    elif "--swarm-file" in sys.argv:
        swarm.swarm_path.write_text(swarm.swarm_path.read_text() + "invalid\n")
    else:
        settings += f'prefetch = "all"\nexport-directory = "{swarm.archive_directory}"\n'
    (swarm.directory / "peer.toml").write_text(settings)
    result = subprocess.run([swarm.binary_path, "peer", "--state-directory", swarm.directory / "peer", "--config", swarm.directory / "peer.toml"],
                            text=True, capture_output=True, timeout=60)
    return result.returncode == 78, f"the peer stops with {format_output(result)}"


run_scenario(check_promise)
