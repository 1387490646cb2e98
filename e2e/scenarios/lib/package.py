"""Compressed .deb files in several versions, and dpkg roots that have them installed."""

import concurrent.futures
import email.utils
import hashlib
import lzma
import os
import shutil
import tempfile
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path

from lib.archive import build_ar, build_tar, generate_content
from lib.cluster import Cluster
from lib.process import run_command


class Package:
    """A .deb file. archive_path is its path in the archive, without the epoch."""

    def __init__(self, file_path: Path, name: str, version: str, architecture: str = "all") -> None:
        self.file_path, self.name, self.version, self.architecture = file_path, name, version, architecture
        self.archive_path = f"pool/{name}_{version.split(':')[-1]}_{architecture}.deb"
        self.size, self.sha256 = file_path.stat().st_size, hashlib.sha256(file_path.read_bytes()).hexdigest()

    def format_fields(self) -> str:
        return f"Package: {self.name}\nVersion: {self.version}\nArchitecture: {self.architecture}\n"


PackageBuilder = Callable[[Path, str, str, Mapping[str, bytes]], Package]


def format_control(name: str, version: str) -> bytes:
    return f"Package: {name}\nVersion: {version}\nArchitecture: all\nMaintainer: T <t@example.invalid>\nDescription: test\n".encode()


def build_package(directory: Path, name: str, version: str, files: Mapping[str, bytes], options: Sequence[str] = ("-Zxz", "-z1")) -> Package:
    """Builds a package with dpkg-deb. files maps relative paths to contents."""
    file_path = directory / "packages" / f"{name}_{version}_all.deb"
    file_path.parent.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory) as tree:
        os.chmod(tree, 0o755)
        for path, content in {"DEBIAN/control": format_control(name, version), **files}.items():
            (Path(tree) / path).parent.mkdir(parents=True, exist_ok=True)
            (Path(tree) / path).write_bytes(content)
        run_command("dpkg-deb", "--root-owner-group", *options, "--build", tree, file_path)
    return Package(file_path, name, version)


def build_package_in_process(directory: Path, name: str, version: str, files: Mapping[str, bytes]) -> Package:
    """Replaces build_package for hundreds of packages, where the start of dpkg-deb is most of the cost."""
    file_path = directory / "packages" / f"{name}_{version}_all.deb"
    file_path.parent.mkdir(exist_ok=True)
    trees = {"control.tar.xz": {"./control": format_control(name, version)},
             "data.tar.xz": {f"./{path}": content for path, content in files.items()}}
    file_path.write_bytes(build_ar({"debian-binary": b"2.0\n", **{
        member_name: lzma.compress(build_tar(tree), preset=0) for member_name, tree in trees.items()}}))
    return Package(file_path, name, version)


def build_version(directory: Path, name: str, version: str, size: int, changed_size: int, builder: PackageBuilder = build_package) -> Package:
    """Builds a package of about size bytes, of which changed_size differ between any two versions."""
    return builder(directory, name, version, {
        f"usr/lib/{name}/constant": generate_content(name, size - changed_size),
        f"usr/lib/{name}/variable": generate_content((name, version), changed_size)})


def build_versions(directory: Path, version: str, specifications: Iterable[tuple[str, int, int]],
                   builder: PackageBuilder = build_package) -> list[Package]:
    """Calls build_version for each (name, size, changed_size) of specifications."""
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        return list(executor.map(lambda item: build_version(directory, item[0], version, item[1], item[2], builder), specifications))


def build_packages(cluster: Cluster, names: Iterable[str], version: object, size: int) -> list[str]:
    """Replaces the archive's pool with xz packages that differ from other versions in 2 kB. Returns their paths."""
    def write_package(name: str) -> str:
        root, path = cluster.directory / "build" / f"{name}-{version}", f"pool/{name}_{version}_all.deb"
        (root / "DEBIAN").mkdir(parents=True)
        (root / "DEBIAN/control").write_text(
            f"Package: {name}\nVersion: {version}\nArchitecture: all\nMaintainer: test <test@example.invalid>\nDescription: test\n")
        (root / name).write_bytes(generate_content(name, size) + generate_content((name, version), 2000))
        run_command("dpkg-deb", "-Zxz", "--root-owner-group", "--build", root, cluster.archive_directory / path)
        return path

    (cluster.archive_directory / "pool").mkdir(parents=True, exist_ok=True)
    for path in (cluster.archive_directory / "pool").iterdir():
        path.unlink()
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        return list(executor.map(write_package, names))


def install_packages(root_directory: Path, packages: Sequence[Package], extracts_files: bool = True) -> Path:
    """Unpacks packages below root_directory if extracts_files, and returns the path of a dpkg status file that lists them."""
    status_path = root_directory / "var/lib/dpkg/status"
    status_path.parent.mkdir(parents=True, exist_ok=True)
    for package in packages if extracts_files else ():
        run_command("dpkg-deb", "--extract", package.file_path, root_directory)
    status_path.write_text("".join(
        f"{package.format_fields()}Status: install ok installed\nDescription: test\n\n" for package in packages))
    return status_path


def write_archive(archive_directory: Path, packages: Collection[Package]) -> None:
    """Makes archive_directory an unsigned suite with exactly packages."""
    (archive_directory / "pool").mkdir(parents=True, exist_ok=True)
    expected_paths = {archive_directory / package.archive_path: package for package in packages}
    for path in set((archive_directory / "pool").iterdir()) - set(expected_paths):
        path.unlink()
    for path, package in expected_paths.items():
        if not path.exists():
            shutil.copy(package.file_path, path)
    index = "".join(f"{package.format_fields()}Filename: {package.archive_path}\nSize: {package.size}\n"
                    f"SHA256: {package.sha256}\nDescription: test\n\n" for package in packages).encode()
    index_path = archive_directory / "dists/stable/main/binary-amd64/Packages"
    index_path.parent.mkdir(parents=True, exist_ok=True)
    index_path.write_bytes(index)
    (archive_directory / "dists/stable/Release").write_text(
        f"Suite: stable\nCodename: stable\nDate: {email.utils.formatdate(usegmt=True)}\nArchitectures: amd64\n"
        f"Components: main\nSHA256:\n {hashlib.sha256(index).hexdigest()} {len(index)} main/binary-amd64/Packages\n")
