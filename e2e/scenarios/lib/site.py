"""Debian roots with real apt and its _apt sandbox, a signed archive of installable packages, and its mirror."""

import contextlib
import ctypes
import os
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from lib.apt import parse_candidate
from lib.archive import PackageSpecifications, SignedArchive, SigningKey
from lib.check import wait_until
from lib.cluster import Cluster, start_cluster
from lib.disk import detach_mount
from lib.mirror import Mirror, TlsMirror
from lib.network import PORTS
from lib.node import Node
from lib.process import run_command

ROOTS_DIRECTORY = "/var/cache/pkgswarm-test"
RELEASES = ("bookworm", "trixie")
MACHINE_ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "LC_ALL": "C", "DEBIAN_FRONTEND": "noninteractive"}
SERVER_HOST, CLIENT_HOST, CLIENT_INTERFACE = "10.9.0.1", "10.9.0.2", "client"
CLONE_NEWNET = 0x40000000


@dataclass
class ScriptResult:
    pid: int
    returncode: int
    output: str
    duration_s: float


class Machine:
    """An overlay of a Debian root whose only source is the site's mirror."""

    def __init__(self, site: "Site", release: str) -> None:
        self.site, self.release = site, release
        self.command_prefix: list[str] = []
        directory = site.cluster.directory / f"machine{len(site.mount_points)}"
        self.root = directory / "root"
        for name in ("root", "upper", "work"):
            (directory / name).mkdir(parents=True)
        site.mount_file_system(self.root, "-t", "overlay", "overlay", "-o",
                               f"lowerdir={ROOTS_DIRECTORY}/{release},upperdir={directory}/upper,workdir={directory}/work,volatile")
        self.root.chmod(0o755)
        site.mount_file_system(self.root / "proc", "-t", "proc", "proc")
        (self.root / "usr/bin/pkgswarm").touch()
        site.mount_file_system(self.root / "usr/bin/pkgswarm", "--bind", site.cluster.binary_path)
        shutil.copy(site.archive.key.keyring_path, self.root / "etc/apt/trusted.gpg.d/test.gpg")
        self.require_success("rm -f /etc/apt/sources.list.d/* /var/lib/apt/lists/*_*")
        self.write_file("etc/apt/sources.list", f"deb {site.mirror.url} stable main\n")
        self.write_file("etc/apt/apt.conf.d/10test", 'Acquire::EnableSrvRecords "false"; Dpkg::Use-Pty "false";\n'
                                                     'Dpkg::Options { "--force-unsafe-io"; };\n')

    def write_file(self, path: str, text: str, mode: int = 0o644) -> None:
        (self.root / path).write_text(text)
        (self.root / path).chmod(mode)

    def start_script(self, script: str) -> subprocess.Popen[str]:
        return subprocess.Popen([*self.command_prefix, "chroot", self.root, "sh", "-c", script], env=MACHINE_ENVIRONMENT, text=True,
                                errors="replace", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                start_new_session=True)

    def run_script(self, script: str, timeout_s: float = 100) -> ScriptResult:
        start_time, process = time.monotonic(), self.start_script(script)
        output = process.communicate(timeout=timeout_s)[0]
        return ScriptResult(process.pid, process.returncode, output, time.monotonic() - start_time)

    def require_success(self, script: str) -> str:
        result = self.run_script(script)
        if result.returncode:
            raise RuntimeError(f"{script!r} exited {result.returncode}: {result.output[-600:]}")
        return result.output

    def enable_peer(self, peer: Node, archive_url: str | None = None) -> Self:
        """The machine sees the peer's state directory at the default path, with the mode that systemd gives it."""
        state_directory = self.root / "var/lib/pkgswarm-peer"
        if not state_directory.exists():
            state_directory.mkdir()
            peer.state_directory.chmod(0o755)
            self.site.mount_file_system(state_directory, "--bind", peer.state_directory)
        self.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {archive_url or self.site.mirror.url}")
        return self

    def remove_gateway_key(self) -> None:
        """Makes an apt without a state directory accept any gateway, as before its first contact."""
        self.require_success("""sed -i 's/"gateway_key":"[^"]*",//' /etc/apt/pkgswarm-methods/apt-overrides.json""")

    def use_tls_source(self, mirror: TlsMirror, source_uri: str) -> None:
        shutil.copy(mirror.certificate_path, self.root / "etc/apt/certificate.pem")
        self.write_file("etc/apt/apt.conf.d/20certificate", 'Acquire::https::CaInfo "/etc/apt/certificate.pem";\n')
        self.write_file("etc/apt/sources.list", f"deb {source_uri} stable main\n")

    def get_candidate(self, name: str) -> str | None:
        return parse_candidate(self.require_success(f"apt-cache policy {name}"))

    def update_until_candidate(self, name: str, version: str) -> None:
        """Repeats `apt-get update`, which uses the mirror's lists if a loaded origin misses the probe's timeout of 0.8 s."""
        for _ in range(10):
            self.require_success("apt-get update --error-on=any")
            if self.get_candidate(name) == version:
                return
        raise RuntimeError(f"the candidate of {name} is not {version} after 10 updates")

    def get_installed_version(self, name: str) -> str | None:
        return self.run_script(f"dpkg-query --show --showformat='${{Version}}' {name} 2>/dev/null").output or None


class Site:
    """A swarm with one mirror in its roster. The mirror changes only in synchronize_mirror."""

    def __init__(self, cluster: Cluster, mirror: Mirror) -> None:
        self.cluster, self.mirror = cluster, mirror
        self.mount_points: list[Path] = []
        mirror.directory = cluster.mirror_directory
        self.archive = SignedArchive(cluster.archive_directory, SigningKey(cluster.directory))

    def mount_file_system(self, mount_point: Path, *arguments: object) -> None:
        run_command("mount", *arguments, mount_point)
        self.mount_points.append(mount_point)
        self.cluster.exit_stack.callback(detach_mount, mount_point)

    def synchronize_mirror(self) -> None:
        run_command("rsync", "--archive", "--checksum", "--delete", f"{self.archive.directory}/", self.mirror.directory)

    def publish_suite(self, packages: PackageSpecifications, synchronizes_mirror: bool = True, **options: Any) -> int:
        self.archive.write_suite(packages, **options)
        generation = self.cluster.publish_archive()
        if synchronizes_mirror:
            self.synchronize_mirror()
        return generation

    def start_peer(self, *arguments: object) -> Node:
        peer = self.cluster.spawn_peer(*arguments)
        wait_until(lambda: peer.get_status()["generation"], "peer has a generation", 30)
        return peer

    def create_machine(self, release: str) -> Machine:
        return Machine(self, release)


class RemoteSite(Site):
    """A site whose machines and peers reach the servers over a veth link."""

    def enter_client_namespace(self) -> None:
        """Moves the calling thread, and so each process that it starts later, to a new network namespace."""
        self.server_namespace_path = f"/proc/{os.getpid()}/fd/{os.open('/proc/self/ns/net', os.O_RDONLY)}"
        if ctypes.CDLL(None).unshare(CLONE_NEWNET):
            raise OSError("unshare(CLONE_NEWNET) failed")
        run_command("sh", "-ec", f"""ip link set lo up
            ip link add {CLIENT_INTERFACE} type veth peer name server netns {self.server_namespace_path}
            ip address add {CLIENT_HOST}/24 dev {CLIENT_INTERFACE}""")
        self.run_server_script(f"ip address add {SERVER_HOST}/24 dev server; ip link set server up")
        self.set_link_state("up")

    def run_server_script(self, script: str) -> str:
        return run_command("nsenter", f"--net={self.server_namespace_path}", "sh", "-ec", script)

    def set_link_state(self, state: str) -> None:
        run_command("ip", "link", "set", CLIENT_INTERFACE, state)

    def limit_downlink(self, rate: str) -> None:
        """rate is in the syntax of tc, such as 8mbit."""
        self.run_server_script(f"tc qdisc replace dev server root tbf rate {rate} burst 32kb latency 50ms")

    def count_downlink_bytes(self) -> int:
        lines = run_command("cat", "/proc/self/net/dev").splitlines()
        return next(int(line.split()[1]) for line in lines if line.split()[0] == f"{CLIENT_INTERFACE}:")

    def start_peer(self, *arguments: object) -> Node:
        return super().start_peer(f"--listen=0.0.0.0:{next(PORTS)}", "--mdns=false", "--port-mapping=false", *arguments)


@contextlib.contextmanager
def start_site(other_mirror_urls: Sequence[str] = (), **options: Any) -> Iterator[Site]:
    """options are those of start_cluster."""
    mirror = Mirror()
    with start_cluster([*other_mirror_urls, mirror.url], **options) as cluster:
        yield Site(cluster, mirror)


@contextlib.contextmanager
def start_remote_site(**options: Any) -> Iterator[RemoteSite]:
    run_command("ip", "address", "add", f"{SERVER_HOST}/32", "dev", "lo")
    mirror = Mirror(host=SERVER_HOST)
    with start_cluster([mirror.url], host=SERVER_HOST, **options) as cluster:
        site = RemoteSite(cluster, mirror)
        site.enter_client_namespace()
        yield site
