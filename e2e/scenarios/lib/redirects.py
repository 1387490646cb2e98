"""A machine whose peer lacks disk space, and whose mirror redirects each package to another host."""

import threading
from collections.abc import Callable

from lib.mirror import Mirror, MirrorHandler
from lib.site import Site

PACKAGE_NAMES = [f"package{index}" for index in range(6)]
DOWNLOAD_COMMAND = "apt-get -o Acquire::pkgswarm::Timeout=60 --yes --download-only install " + " ".join(PACKAGE_NAMES)


class RedirectedMachine:
    """intercept is that of the redirects' targets. The machine has its lists, and its peer is not enabled yet."""

    def __init__(self, site: Site, intercept: Callable[[MirrorHandler], object]) -> None:
        site.publish_suite([(name, "1", 6_000_000) for name in PACKAGE_NAMES])
        targets = {f"pool/main/{name}_1_amd64.deb": Mirror(site.archive.directory, intercept, f"127.0.1.{index + 1}")
                   for index, name in enumerate(PACKAGE_NAMES)}
        self.targets, self.source = list(targets.values()), Mirror(site.archive.directory, host="127.0.0.4")
        self.source.intercept = lambda handler: handler.archive_path in targets and handler.send_content(
            302, b"", {"Location": targets[handler.archive_path].url + handler.path})
        state_directory = site.cluster.directory / f"peer{len(site.cluster.nodes)}"
        state_directory.mkdir()
        site.mount_file_system(state_directory, "-t", "tmpfs", "-o", "size=250000000,mode=755", "tmpfs")
        self.peer, self.machine = site.start_peer("--prefetch=off"), site.create_machine("trixie")
        self.machine.write_file("etc/apt/sources.list", f"deb {self.source.url} stable main\n")
        self.machine.require_success("apt-get update --error-on=any")

    def enable_peer(self) -> None:
        self.machine.enable_peer(self.peer, self.source.url)

    def write_passwords(self, servers: list[Mirror]) -> None:
        self.machine.write_file("etc/apt/auth.conf", "".join(
            f"machine {server.url} login user password secret\n" for server in servers), 0o600)


class ConcurrencyMeter:
    """Delays responses until each package has a request, or for timeout_s after the first."""

    def __init__(self, timeout_s: float) -> None:
        self.timeout_s, self.may_respond = timeout_s, threading.Event()
        self.active_paths: set[str] = set()
        self.samples: list[int] = []

    def delay_response(self, handler: MirrorHandler) -> None:
        self.active_paths.add(handler.path)
        self.samples.append(len(self.active_paths))
        if max(self.samples) == len(PACKAGE_NAMES):
            self.may_respond.set()
        self.may_respond.wait(self.timeout_s)
        self.may_respond.set()
        self.active_paths.discard(handler.path)

    def check_download(self, client: RedirectedMachine) -> tuple[bool, str]:
        result = client.machine.run_script(DOWNLOAD_COMMAND)
        assert result.returncode == 0, result.output
        return max(self.samples) >= len(PACKAGE_NAMES), (
            f"at most {max(self.samples)} of {len(PACKAGE_NAMES)} hosts transferred concurrently; "
            f"apt took {result.duration_s:.1f} s")
