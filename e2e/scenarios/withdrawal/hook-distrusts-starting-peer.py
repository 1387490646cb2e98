#!/usr/bin/env python3
"""apt does not install a package that was withdrawn while the peer was stopped, if every server answers.

Trigger: the package is in apt's cache, and the peer stops behind its activation socket. The publisher withdraws the package.
Any connection then starts the peer, as with the packaged units.
Expected: apt refuses the package. The control withdraws it before the stop, and closes the socket too.
"""
# needs-idle-host

from lib import IS_CONTROL

import select
import socket
import subprocess
import types

from lib.apt import find_error
from lib.check import run_check, wait_until
from lib.network import allocate_address
from lib.site import start_site


def check_promise():
    with start_site() as site, socket.create_server(("127.0.0.1", 9977)) as listener:
        site.publish_suite([("harmful", "1", 1000)])
        peer = types.SimpleNamespace(http_address="127.0.0.1:9977", state_directory=site.cluster.directory / "peer")
        peer.state_directory.mkdir()

        def start_process():
            return subprocess.Popen(
                ["bash", "-c", f'exec 3<&{listener.fileno()}; LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"', "bash", site.cluster.binary_path,
                 "peer", "--state-directory", peer.state_directory, "--swarm", site.cluster.swarm_path,
                 "--listen", allocate_address(), "--http-listen", "systemd"], pass_fds=[listener.fileno()], stderr=subprocess.DEVNULL)

        process = start_process()
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any && apt-get --yes --download-only install harmful")
        if not IS_CONTROL:
            process.terminate()
            process.wait()
        site.cluster.origin.run_command("withdraw", "pool/main/harmful_1_amd64.deb")
        if IS_CONTROL:
            wait_until(lambda: '"withdrawals"' in (peer.state_directory / "apt-overrides.json").read_text(), "withdrawal saved")
            process.terminate()
            process.wait()
        site.synchronize_mirror()
        if IS_CONTROL:
            listener.close()
        installation = machine.start_script("apt-get --yes install harmful")
        if not IS_CONTROL and select.select([listener], [], [], 5)[0]:
            process = start_process()
        output = installation.communicate(timeout=60)[0]
        process.terminate()
        process.wait()
        is_installed = machine.get_installed_version("harmful") is not None
        return not is_installed, f"withdrawn package installed: {is_installed}, {find_error(output)}"


run_check(check_promise)
