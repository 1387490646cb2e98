"""An upstream archive, the `serve` process that follows it, and machines that join its swarm."""

import subprocess
from typing import Any

from lib.apt import AptRoot
from lib.archive import SignedArchive, SigningKey
from lib.check import wait_until
from lib.cluster import Cluster
from lib.mirror import Mirror
from lib.network import allocate_address
from lib.node import Node
from lib.process import CommandResult


class UpstreamSite:
    """serve is the cluster's origin, and does not run yet. arguments are further flags of it."""

    def __init__(self, cluster: Cluster, *arguments: object) -> None:
        self.cluster, self.key = cluster, SigningKey(cluster.directory)
        self.archive = SignedArchive(cluster.directory / "upstream", self.key)
        self.upstream = Mirror(self.archive.directory)
        self.serve = Node(cluster, "serve", "serve", allocate_address(), "--upstream", self.upstream.url, "--suite", "stable",
                          "--keyring", self.key.keyring_path, "--interval", "200ms", "--delta-threads", "0", *arguments)
        cluster.origin, cluster.swarm_path = self.serve, self.serve.state_directory / "swarm.toml"

    def read_release(self, suite: str = "stable") -> bytes:
        return (self.archive.directory / f"dists/{suite}/InRelease").read_bytes()

    def is_published(self, release: bytes, suite: str = "stable") -> bool:
        return self.serve.fetch_response(f"dists/{suite}/InRelease") == (200, release)

    def wait_for_release(self, suite: str = "stable") -> None:
        """Returns once the upstream's present release is published, and no suite's error names it."""
        release = self.read_release(suite)
        wait_until(lambda: self.is_published(release, suite) and not self.find_error(f"{suite}: "), f"{suite} is published", 60)

    def get_status(self) -> dict[str, Any]:
        return self.serve.get_status()["upstream"]

    def find_error(self, text: str) -> str:
        return next((error for error in self.get_status()["errors"] if text in error), "")

    def wait_for_error(self, text: str) -> str:
        return wait_until(lambda: self.find_error(text), f"an error with {text!r}", 30)

    def list_package_requests(self, is_from_apt: bool = False) -> list[str]:
        return sorted(request.path for request in self.upstream.requests
                      if request.path.startswith("pool/") and request.method == "GET" and ("APT" in request.user_agent) == is_from_apt)

    def create_machine(self, name: str, settings: str = "") -> AptRoot:
        return AptRoot(self.cluster.directory / name, f"deb [signed-by={self.key.keyring_path}] {self.upstream.url} stable main\n", settings)

    def run_join(self, apt: AptRoot, url: str, *arguments: object, answer: str = "", **options: Any) -> CommandResult:
        return subprocess.run(list(map(str, [self.cluster.binary_path, "join", url, "--apt-root", apt.directory, *arguments])), input=answer,
                              text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=60, **options)

    def join_machine(self, apt: AptRoot, *arguments: object) -> Node:
        """Joins apt, and starts a peer with the swarm file that `join` has installed."""
        peer = self.cluster.create_peer("--swarm", apt.directory / "etc/pkgswarm/swarm.toml", *arguments)
        result = self.run_join(apt, self.serve.url, "--gateway", peer.http_address, "--state-directory", peer.state_directory, answer="yes\n")
        assert result.returncode == 0, result.stdout
        peer.start_process().wait_for_generation(self.serve.get_status()["generation"])
        return peer
