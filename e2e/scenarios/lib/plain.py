"""A signed archive of compressed packages with Plain-Hashes, and machines that upgrade from deltas."""

import contextlib
import email.utils
import hashlib
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from lib.archive import build_ar, generate_content
from lib.cluster import start_cluster
from lib.delta import DELTA_TIMEOUT_ARGUMENTS, publish_with_deltas
from lib.mirror import Mirror
from lib.node import Node
from lib.package import Package, format_control, write_archive
from lib.process import run_command
from lib.site import Machine, ScriptResult, Site

LIST_PATH = "dists/stable/main/binary-amd64/Plain-Hashes"
CACHE_PATH = "var/cache/apt/archives"
# The default of apt. Without it, apt-get gets no plain packages.
DELETE_DOWNLOADS_SETTING = 'APT::Keep-Downloaded-Packages "false";\n'
# Records the hash of each file that dpkg gets, and stops apt before dpkg while /stop exists.
RECORDING_HOOK = 'DPkg::Pre-Install-Pkgs:: "xargs -r sha256sum >>/delivered; [ ! -e /stop ]";\n'


def build_application(directory: Path, name: str, version: str, extra_files: Mapping[str, bytes] = {}, compression: str = "xz") -> Package:
    """Builds a package with scripts, a configuration file and links. Little of it differs between versions."""
    file_path = directory / "packages" / f"{name}_{version}_all.deb"
    file_path.parent.mkdir(exist_ok=True)
    files = {
        f"usr/lib/{name}/library": generate_content(name, 500_000).hex().encode(), f"usr/lib/{name}/version": version.encode(),
        f"etc/{name}.conf": f"version={version}\n".encode(), f"usr/share/doc/{name}/copyright": b"none\n", **extra_files}
    checksums = "".join(f"{hashlib.md5(content).hexdigest()}  {path}\n" for path, content in files.items() if not path.startswith("etc/"))
    with tempfile.TemporaryDirectory(dir=directory) as tree_name:
        tree = Path(tree_name)
        tree.chmod(0o755)
        for path, content in {
                "DEBIAN/control": format_control(name, version), "DEBIAN/conffiles": f"/etc/{name}.conf\n".encode(),
                "DEBIAN/md5sums": checksums.encode(), "DEBIAN/postinst": f'#!/bin/sh\necho "$@" >>/opt/{name}.log\n'.encode(),
                **files}.items():
            (tree / path).parent.mkdir(parents=True, exist_ok=True)
            (tree / path).write_bytes(content)
        (tree / "DEBIAN/postinst").chmod(0o755)
        (tree / f"usr/lib/{name}/version").chmod(0o4755)
        os.symlink("library", tree / f"usr/lib/{name}/symlink")
        os.link(tree / f"usr/lib/{name}/version", tree / f"usr/lib/{name}/hardlink")
        run_command("dpkg-deb", "--root-owner-group", f"-Z{compression}", "-z1", "--build", tree, file_path)
    return Package(file_path, name, version)


class PlainSite(Site):
    """old_packages are the bases of new_packages, once publish_upgrade has run."""

    def write_signed_suite(self, directory: Path, packages: Sequence[Package], lists_hashes: bool = True,
                           edit_list: Callable[[str], str] | None = None) -> None:
        write_archive(directory, packages)
        release_path = directory / "dists/stable/Release"
        self.archive.release_time += 60
        lines = [line for line in release_path.read_text().splitlines(True) if not line.startswith("Date:")]
        release_path.write_text(f"Date: {email.utils.formatdate(self.archive.release_time, usegmt=True)}\n" + "".join(lines))
        if lists_hashes:
            run_command(self.cluster.binary_path, "list-plain-hashes", release_path.parent, "--cache-directory", self.cluster.directory / "cache")
        if edit_list:
            content = edit_list((directory / LIST_PATH).read_text()).encode()
            (directory / LIST_PATH).write_bytes(content)
            lines = [line for line in release_path.read_text().splitlines(True) if "Plain-Hashes" not in line]
            release_path.write_text("".join(lines) + f" {hashlib.sha256(content).hexdigest()} {len(content)} main/binary-amd64/Plain-Hashes\n")
        self.archive.key.sign_suite(directory)
        os.utime(directory / "dists/stable/InRelease", (self.archive.release_time,) * 2)

    def publish_packages(self, packages: Sequence[Package], lists_hashes: bool = True, edit_list: Callable[[str], str] | None = None) -> None:
        self.write_signed_suite(self.archive.directory, packages, lists_hashes, edit_list)
        self.generation = publish_with_deltas(self.cluster)["generation"]
        self.synchronize_mirror()

    def publish_bases(self, names: Sequence[str] = ("alpha", "beta")) -> None:
        self.old_packages, self.new_packages = (
            [build_application(self.cluster.directory, name, version) for name in names] for version in "12")
        self.publish_packages(self.old_packages, lists_hashes=False)

    def create_installed_machine(self, release: str) -> Machine:
        """Returns a machine without pkgswarm that has old_packages."""
        machine = self.create_machine(release)
        machine.require_success("rm -f /etc/apt/apt.conf.d/docker-clean")
        machine.write_file("etc/apt/apt.conf.d/90record", RECORDING_HOOK)
        for package in self.old_packages:
            shutil.copy(package.file_path, machine.root / "tmp")
        machine.require_success("dpkg --install /tmp/*.deb && rm /tmp/*.deb")
        return machine

    def create_swarm_machine(self, release: str, *arguments: object, keeps_downloads: bool = False) -> tuple[Machine, Node]:
        """Returns an updated machine that has old_packages, and its peer, which uses every delta."""
        machine = self.create_installed_machine(release)
        if not keeps_downloads:
            machine.write_file("etc/apt/apt.conf.d/50downloads", DELETE_DOWNLOADS_SETTING)
        peer = self.start_peer("--deltas", "always", "--dpkg-status", machine.root / "var/lib/dpkg/status", *arguments)
        peer.wait_for_generation(self.generation)
        machine.enable_peer(peer).require_success("apt-get update --error-on=any")
        return machine, peer

    def describe_forms(self, machine: Machine) -> list[str]:
        """Returns the form of each file that has reached the hook since the last call: published, plain or wrong."""
        record_path = machine.root / "delivered"
        lines = record_path.read_text().splitlines() if record_path.exists() else []
        record_path.unlink(missing_ok=True)
        forms = {package.sha256: "published" for package in self.new_packages}
        forms |= {hash_plain_form(package): "plain" for package in self.new_packages}
        return [forms.get(line.split()[0], "wrong") for line in sorted(lines, key=os.path.basename)]

    def run_until_dpkg(self, machine: Machine, script: str) -> tuple[list[str], ScriptResult]:
        """Runs script with a hook that stops apt before dpkg, and returns the forms that dpkg would get."""
        result = machine.run_script(f"touch /stop; {script}; rm /stop")
        return self.describe_forms(machine), result


def locate_plain_file(machine: Machine, package: Package) -> Path:
    return machine.root / CACHE_PATH / "partial" / f"{package.file_path.stem}.{package.sha256}.plain.deb"


def hash_plain_form(package: Package) -> str:
    """Computes the hash with dpkg-deb, independently of pkgswarm."""
    with tempfile.NamedTemporaryFile() as control, tempfile.NamedTemporaryFile() as data:
        run_command("sh", "-ec", 'dpkg-deb --ctrl-tarfile "$0" >"$1"; dpkg-deb --fsys-tarfile "$0" >"$2"', package.file_path, control.name, data.name)
        return hashlib.sha256(build_ar({"debian-binary": b"2.0\n", "control.tar": control.read(), "data.tar": data.read()})).hexdigest()


@contextlib.contextmanager
def start_plain_site() -> Iterator[PlainSite]:
    """Yields a site that has published old_packages."""
    mirror = Mirror()
    with start_cluster([mirror.url], DELTA_TIMEOUT_ARGUMENTS) as cluster:
        site = PlainSite(cluster, mirror)
        site.publish_bases()
        yield site
