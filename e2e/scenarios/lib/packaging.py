"""A Debian root in which dpkg installs the pkgswarm package of this checkout or of a release."""

import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple, Self

from lib.archive import RELEASE_PATH, SigningKey
from lib.check import wait_until
from lib.cluster import Cluster
from lib.process import CommandResult, run_command
from lib.site import ROOTS_DIRECTORY


class Release(NamedTuple):
    """commit has the maintainer scripts. If it is empty, the checkout has them."""

    package_version: str
    binary_variable: str
    commit: str


CURRENT_BUILD = Release("9.0.0", "PKGSWARM_BINARY", "")
PREVIOUS_RELEASE = Release("0.3.0", "PKGSWARM_RELEASED_BINARY", "30708f76")
RELEASE_0_1 = Release("0.1.0", "PKGSWARM_0_1_BINARY", "b9e6a2a")


class DebianRoot:
    """An overlay of the Debian 12 test root. The package's maintainer scripts come from PKGSWARM_SOURCE_DIRECTORY or the working directory."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory / "root"
        for name in ("root", "layers"):
            (directory / name).mkdir()
        run_command("mount", "-t", "tmpfs", "none", directory / "layers")
        for name in ("upper", "work"):
            (directory / "layers" / name).mkdir()
        run_command("mount", "-t", "overlay", "none", self.directory, "-o",
                    f"lowerdir={ROOTS_DIRECTORY}/bookworm,upperdir={directory}/layers/upper,workdir={directory}/layers/work")
        run_command("mount", "-t", "proc", "none", self.directory / "proc")
        if not (self.directory / "dev/null").exists():
            (self.directory / "dev/null").touch()
        run_command("mount", "--bind", "/dev/null", self.directory / "dev/null")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        run_command("umount", "--lazy", "--recursive", self.directory, self.directory.with_name("layers"))

    def run_shell(self, script: str) -> CommandResult:
        return subprocess.run(["chroot", self.directory, "sh", "-ec", script], text=True, capture_output=True, timeout=90,
                              env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "DEBIAN_FRONTEND": "noninteractive"})

    def add_package(self, release: Release = CURRENT_BUILD) -> str:
        """Packs the binary with the unchanged maintainer scripts and settings, and returns the package's path in the root."""
        version, binary_variable, commit = release
        source_directory = Path(os.environ.get("PKGSWARM_SOURCE_DIRECTORY", "."))
        tree, packaging = self.directory / f"tmp/{version}", source_directory / "packaging"
        if commit:
            run_command("git", "-C", source_directory, "archive", "-o", f"{tree}.tar", commit, "packaging")
            run_command("tar", "-xf", f"{tree}.tar", "-C", tree.parent)
            packaging = tree.parent / "packaging"
        shutil.copytree(packaging / "debian", tree / "DEBIAN", ignore=shutil.ignore_patterns("lintian-overrides"))
        shutil.copytree(packaging / "config", tree / "etc/pkgswarm")
        shutil.copytree(packaging / "systemd", tree / "lib/systemd/system")
        run_command("install", "-D", os.environ[binary_variable], tree / "usr/bin/pkgswarm")
        run_command("chmod", "-R", "755", tree / "DEBIAN")
        (tree / "DEBIAN/control").write_text(
            f"Package: pkgswarm\nVersion: {version}\nArchitecture: all\nMaintainer: Test <test@example.invalid>\nDescription: test\n")
        run_command("dpkg-deb", "-Znone", "--build", tree, f"{tree}.deb")
        return f"/tmp/{version}.deb"

    def start_peer(self) -> subprocess.Popen[bytes]:
        """Starts the installed peer as its service does, and returns once it has a generation."""
        self.run_shell("install -d -o pkgswarm-peer -g pkgswarm-peer /var/lib/pkgswarm-peer").check_returncode()
        process = subprocess.Popen(
            ["chroot", "--userspec=pkgswarm-peer:pkgswarm-peer", self.directory, "/usr/bin/pkgswarm", "peer",
             "--config", "/etc/pkgswarm/peer.toml", "--state-directory", "/var/lib/pkgswarm-peer",
             "--swarm", "/etc/pkgswarm/swarm.toml", "--listen", "127.0.0.1:9978"], stderr=subprocess.DEVNULL, env={"PATH": "/usr/sbin:/usr/bin"})
        wait_until(lambda: re.search(r'"generation": [1-9]', self.run_shell("pkgswarm status --json").stdout), "peer has a generation")
        return process

    def configure_swarm(self, cluster: Cluster) -> None:
        run_command("install", "-D", "-m", "644", cluster.swarm_path, self.directory / "etc/pkgswarm/swarm.toml")
        self.run_shell("rm -f /etc/apt/sources.list /etc/apt/sources.list.d/*").check_returncode()
        self.add_source(cluster)

    def add_source(self, cluster: Cluster) -> None:
        """Signs the cluster's suite from now on, because only a signed source belongs to the archive without --archive-url."""
        assert cluster.mirror, "the cluster has no mirror"
        if not cluster.signing_key:
            cluster.signing_key = SigningKey(cluster.directory)
            if (cluster.archive_directory / RELEASE_PATH).exists():
                cluster.signing_key.sign_suite(cluster.archive_directory)
                cluster.publish_suite()
        keyring_path = f"/usr/share/keyrings/{cluster.directory.name}.gpg"
        run_command("install", "-D", "-m", "644", cluster.signing_key.keyring_path, f"{self.directory}{keyring_path}")
        self.run_shell(f"echo 'deb [signed-by={keyring_path}] {cluster.mirror.url} stable main' >>/etc/apt/sources.list").check_returncode()
