"""One pkgswarm daemon, driven only through the documented command line and HTTP."""

import contextlib
import itertools
import json
import os
import re
import shutil
import subprocess
import tomllib
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Protocol, Self

from lib.archive import compute_hash
from lib.check import wait_until
from lib.httpclient import HTTP_CLIENT, fetch_url, request_url
from lib.network import allocate_address, split_address
from lib.process import CommandResult, format_output, pause_process, run_command

GROUP_IDS = itertools.count(3000)


class NodeOwner(Protocol):
    """The part of a Cluster that its nodes use."""

    directory: Path
    binary_path: Path | str
    command_timeout_s: float
    nodes: list["Node"]
    exit_stack: contextlib.ExitStack

    def list_peer_arguments(self, gateway_address: str) -> list[object]: ...


class Node:
    """A daemon that does not run yet. An empty address omits --listen. The next start applies changed attributes."""

    export_directory: Path
    group_id: int | None = None
    process: subprocess.Popen[bytes]

    def __init__(self, cluster: NodeOwner, name: str, role: str, address: str, *arguments: object,
                 binary_path: Path | str | None = None) -> None:
        self.cluster, self.name, self.role, self.address, self.arguments = cluster, name, role, address, arguments
        self.binary_path, self.gateway_address = binary_path or cluster.binary_path, ""
        self.state_directory, self.log_path = cluster.directory / name, cluster.directory / f"{name}.log"
        cluster.nodes.append(self)

    @property
    def http_address(self) -> str:
        """The address that serves the archive: a peer's gateway, or the origin's listener."""
        return self.gateway_address or self.address

    @property
    def url(self) -> str:
        return f"http://{self.http_address}"

    @property
    def is_running(self) -> bool:
        return hasattr(self, "process") and self.process.poll() is None

    def format_command(self) -> list[str]:
        listen_arguments = ("--listen", self.address) if self.address else ()
        return list(map(str, (self.binary_path, self.role, "--state-directory", self.state_directory, *listen_arguments, *self.arguments)))

    def spawn_process(self, *arguments: object) -> Self:
        """Returns without waiting for the daemon. arguments apply only to this start."""
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen([*self.format_command(), *map(str, arguments)], stdout=log_file, stderr=log_file,
                                            group=self.group_id)
        return self

    def start_process(self, *arguments: object, timeout_s: float = 30) -> Self:
        """Calls spawn_process, and returns once the daemon answers `status`."""
        self.spawn_process(*arguments)
        wait_until(self.get_status, f"{self.name} started", timeout_s)
        return self

    def stop_process(self) -> int:
        self.process.terminate()
        return self.process.wait(60)

    def pause_process(self) -> None:
        pause_process(self.process)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_process(self) -> None:
        """Kills the daemon and starts it again."""
        self.kill_process()
        self.start_process(timeout_s=15)

    def try_command(self, *arguments: object, timeout_s: float = 90) -> CommandResult:
        """Runs a pkgswarm command on the state directory, and returns its result whatever the exit code."""
        return subprocess.run(list(map(str, [self.binary_path, *arguments, "--state-directory", self.state_directory])),
                              text=True, capture_output=True, timeout=timeout_s)

    def run_command(self, *arguments: object, timeout_s: float | None = None) -> str:
        """Returns the standard output of a pkgswarm command, or raises RuntimeError."""
        result = self.try_command(*arguments, timeout_s=timeout_s or self.cluster.command_timeout_s)
        if result.returncode:
            raise RuntimeError(f"{self.name} {arguments[0]}: {format_output(result)}")
        return result.stdout

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.run_command("status", "--json"))

    def get_roster(self) -> dict[str, Any]:
        return tomllib.loads(self.run_command("roster", "show"))

    def list_files(self) -> dict[str, dict[str, Any]]:
        return {entry["path"]: entry for entry in json.loads(self.run_command("list", "--json"))}

    def count_downloaded_bytes(self) -> int:
        status = self.get_status()
        return status["bytes_from_peers"] + status["bytes_from_mirrors"] + status["bytes_from_origin"]

    def wait_for_status(self, field: str, expected: object, timeout_s: float = 30) -> None:
        wait_until(lambda: self.get_status().get(field) == expected, f"{self.name}: {field} = {expected}", timeout_s)

    def wait_for_generation(self, generation: int) -> None:
        self.wait_for_status("generation", generation, 15)

    def wait_for_export(self, generation: int, timeout_s: float = 60) -> None:
        def is_exported() -> bool:
            status = self.get_status()
            return status["generation"] == status.get("exported_generation") == generation

        wait_until(is_exported, f"{self.name}: export of generation {generation}", timeout_s)

    def fetch_file(self, path: str) -> bytes:
        """Returns the body, or raises HTTPError."""
        return HTTP_CLIENT.open(f"{self.url}/{path}", timeout=25).read()

    def fetch_response(self, path: str, timeout_s: float = 30) -> tuple[int, bytes]:
        """Returns the status code and the body."""
        return fetch_url(f"{self.url}/{path}", timeout_s)

    def request_path(self, path: str, timeout_s: float = 110) -> tuple[int, str | None]:
        """Returns the status code, which is 0 for a failed connection, and the body's SHA256."""
        return request_url(f"{self.url}/{path}", timeout_s)

    def find_log_lines(self, pattern: str) -> list[str]:
        return [line for line in self.log_path.read_text(errors="replace").splitlines() if re.search(pattern, line)]

    def read_resident_bytes(self) -> int:
        return int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")

    def format_blob_path(self, content: bytes) -> Path:
        return self.state_directory / "store/blobs" / compute_hash(content)

    def corrupt_stored_copy(self, content: bytes) -> None:
        """Inverts one byte of the stored copy of content, and keeps its times."""
        path, = (path for path in self.state_directory.rglob(f"*{compute_hash(content)[4:]}") if path.is_file())
        status = path.stat()
        path.chmod(0o644)
        with open(path, "r+b") as file:
            file.seek(len(content) // 2)
            file.write(bytes([content[len(content) // 2] ^ 0xFF]))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    def create_backup(self, name: str, file_names: Sequence[str] | None = None) -> Path:
        """Copies file_names, or the whole state directory, and returns the copy's path."""
        backup_directory = self.state_directory.with_name(name)
        backup_directory.mkdir()
        run_command("cp", "-a", *(f"{self.state_directory}/{file_name}" for file_name in file_names or ["."]), backup_directory)
        return backup_directory

    def restore_backup(self, backup_directory: Path) -> None:
        shutil.rmtree(self.state_directory, ignore_errors=True)
        run_command("cp", "-a", backup_directory, self.state_directory)


class FirewalledPeer(Node):
    """Spawns a peer without deltas. It has its own group ID, by which nftables selects its connections."""

    def __init__(self, cluster: NodeOwner, name: str, *arguments: object, blocked_ports: Iterable[int] = ()) -> None:
        address, gateway_address = allocate_address(), allocate_address()
        super().__init__(cluster, name, "peer", address, *cluster.list_peer_arguments(gateway_address), "--deltas", "off", *arguments)
        self.group_id, self.gateway_address = next(GROUP_IDS), gateway_address
        self.block_ports(blocked_ports)
        self.spawn_process()

    def block_ports(self, ports: Iterable[int]) -> None:
        """Rejects the peer's connections to ports, and to no others."""
        rules = "".join(f"meta skgid {self.group_id} tcp dport {port} reject with tcp reset\n" for port in ports)
        table = f"table inet peer{self.group_id}"
        run_command("nft", "-f", "-", input=f"{table}\ndelete {table}\n{table} {{\nchain output {{\n"
                                            f"type filter hook output priority 0\n{rules}}}\n}}\n")


def list_ports(*nodes: Node) -> list[int]:
    return [split_address(node.address)[1] for node in nodes]
