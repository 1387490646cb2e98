#!/usr/bin/env python3
"""A daemon with the address "systemd" accepts connections on every socket of its socket unit.

Trigger: the gateway's unit has two ListenStream lines, for IPv4 and IPv6 loopback.
Expected: both addresses deliver a file, and the peer stops normally. The control has one socket.
"""

from lib import IS_CONTROL

from lib.check import run_check
from lib.cluster import start_cluster
from lib.httpclient import fetch_url
from lib.network import PORTS

PATH, HOSTS = "pool/tool_1_all.deb", ["127.0.0.1"] if IS_CONTROL else ["127.0.0.1", "[::1]"]
LAUNCHER = """#!/usr/bin/env python3
import os, socket, sys
listeners = [socket.create_server((host.strip("[]"), {port}), family=socket.AF_INET6 if ":" in host else socket.AF_INET) for host in {hosts}]
assert [listener.fileno() for listener in listeners] == list(range(3, 3 + len(listeners)))
for listener in listeners:
    listener.set_inheritable(True)
os.execve("{binary_path}", ["pkgswarm", *sys.argv[1:]], dict(os.environ, LISTEN_PID=str(os.getpid()), LISTEN_FDS=str(len(listeners))))
"""


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file(PATH, b"content")
        generation, port = cluster.publish_archive(), next(PORTS)
        binary_path, launcher_path = cluster.binary_path, cluster.directory / "activate"
        launcher_path.write_text(LAUNCHER.format(port=port, hosts=HOSTS, binary_path=binary_path))
        launcher_path.chmod(0o755)
        cluster.binary_path = launcher_path
        peer = cluster.spawn_peer("--http-listen=systemd")
        peer.binary_path = cluster.binary_path = binary_path
        try:
            peer.wait_for_generation(generation)
        except (RuntimeError, TimeoutError):
            return False, f"the peer did not start: {peer.log_path.read_text().splitlines()[-1]}"
        statuses = [fetch_url(f"http://{host}:{port}/{PATH}")[0] for host in HOSTS]
        peer.stop_process()
        return set(statuses) == {200}, f"statuses of {HOSTS}: {statuses}"


run_check(check_promise)
