"""A site whose machines and peers reach the servers over a rate-limited veth link."""

import contextlib
import ctypes
import os
import subprocess
import unittest.mock

from lib.apt import Mirror
from lib.client import Site
from lib.cluster import PORTS, run_command, start_cluster

SERVER_HOST, CLIENT_HOST, CLIENT_INTERFACE = "10.9.0.1", "10.9.0.2", "client"
CLONE_NEWNET = 0x40000000


class RemoteSite(Site):
    def enter_client_namespace(self):
        """Moves the calling thread, and so each process that it starts later, to a new network namespace."""
        self.server_namespace_path = f"/proc/{os.getpid()}/fd/{os.open('/proc/self/ns/net', os.O_RDONLY)}"
        if ctypes.CDLL(None).unshare(CLONE_NEWNET):
            raise OSError("unshare(CLONE_NEWNET) failed")
        run_command("sh", "-ec", f"""ip link set lo up
            ip link add {CLIENT_INTERFACE} type veth peer name server netns {self.server_namespace_path}
            ip address add {CLIENT_HOST}/24 dev {CLIENT_INTERFACE}""")
        self.run_server_script(f"ip address add {SERVER_HOST}/24 dev server; ip link set server up")
        self.set_link_state("up")

    def run_server_script(self, script):
        return run_command("nsenter", f"--net={self.server_namespace_path}", "sh", "-ec", script)

    def set_link_state(self, state):
        run_command("ip", "link", "set", CLIENT_INTERFACE, state)

    def limit_downlink(self, rate):
        """rate is in the syntax of tc, such as 8mbit."""
        self.run_server_script(f"tc qdisc replace dev server root tbf rate {rate} burst 32kb latency 50ms")

    def count_downlink_bytes(self):
        lines = run_command("cat", "/proc/self/net/dev").splitlines()
        return next(int(line.split()[1]) for line in lines if line.split()[0] == f"{CLIENT_INTERFACE}:")

    def start_peer(self, *arguments):
        return super().start_peer(f"--listen=0.0.0.0:{next(PORTS)}", "--mdns=false", "--port-mapping=false", *arguments)


@contextlib.contextmanager
def start_remote_site():
    run_command("ip", "address", "add", f"{SERVER_HOST}/32", "dev", "lo")
    mirror = Mirror(host=SERVER_HOST)
    with contextlib.ExitStack() as stack:
        with unittest.mock.patch("lib.cluster.allocate_address", lambda: f"{SERVER_HOST}:{next(PORTS)}"):
            site = RemoteSite(stack.enter_context(start_cluster([mirror.url])), mirror)
        try:
            site.enter_client_namespace()
            yield site
        finally:
            for mount_point in reversed(site.mount_points):
                subprocess.run(["umount", "--lazy", mount_point], capture_output=True)
