"""Small Debian archives: unsigned ones with arbitrary files, and signed ones with installable packages."""

import contextlib
import email.utils
import gzip
import hashlib
import io
import lzma
import os
import tarfile
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from lib.process import run_command

RELEASE_PATH = "dists/stable/Release"
PackageSpecifications = Sequence[tuple[Any, ...]]


def generate_content(seed: object, size: int) -> bytes:
    return hashlib.shake_256(str(seed).encode()).digest(size)


def compute_hash(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def build_tar(files: Mapping[str, bytes]) -> bytes:
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w", format=tarfile.GNU_FORMAT) as archive:
        for path, content in files.items():
            member = tarfile.TarInfo(path)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))
    return output.getvalue()


def build_ar(members: Mapping[str, bytes]) -> bytes:
    return b"!<arch>\n" + b"".join(
        f"{name:16}{0:<12}{0:<6}{0:<6}{100644:<8}{len(content):<10}`\n".encode() + content + b"\n" * (len(content) % 2)
        for name, content in members.items())


def encode_package(control: str, files: Mapping[str, bytes]) -> bytes:
    return build_ar({"debian-binary": b"2.0\n", "control.tar": build_tar({"./control": control.encode()}), "data.tar": build_tar(files)})


def write_suite(directory: Path, packages: PackageSpecifications, suite: str = "stable", date: str | None = None,
                extra_fields: str = "", architectures: Sequence[str] = ("amd64",)) -> None:
    """Writes an unsigned suite. packages holds (name, version, size) or (name, version, size, path)."""
    paragraphs = ""
    for name, version, size, *paths in packages:
        path, content = paths[0] if paths else f"pool/{name}_{version}_all.deb", generate_content((name, version), size)
        if not (directory / path).exists():
            (directory / path).parent.mkdir(parents=True, exist_ok=True)
            (directory / path).write_bytes(content)
        paragraphs += (f"Package: {name}\nVersion: {version}\nArchitecture: all\nFilename: {path}\nSize: {size}\n"
                       f"SHA256: {hashlib.sha256(content).hexdigest()}\nDescription: test\n\n")
    release = (f"Origin: Test\nSuite: {suite}\nCodename: {suite}\nDate: {date or email.utils.formatdate(usegmt=True)}\n"
               f"Architectures: {' '.join(architectures)}\nComponents: main\n{extra_fields}SHA256:\n")
    for architecture in architectures:
        for name, content in (("Packages", paragraphs.encode()), ("Packages.gz", gzip.compress(paragraphs.encode(), mtime=0))):
            path = directory / f"dists/{suite}/main/binary-{architecture}/{name}"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
            release += f" {hashlib.sha256(content).hexdigest()} {len(content)} main/binary-{architecture}/{name}\n"
    (directory / f"dists/{suite}/Release").write_text(release)


class SigningKey:
    """A temporary OpenPGP key. keyring_path has its public part."""

    def __init__(self, directory: Path, algorithm: str = "ed25519") -> None:
        self.home_directory, self.keyring_path = directory / "gnupg", directory / "keyring.gpg"
        self.home_directory.mkdir(mode=0o700)
        self.run_gpg("--passphrase", "", "--quick-gen-key", "test@example.invalid", algorithm, "sign", "never")
        self.run_gpg("--output", self.keyring_path, "--export")

    def run_gpg(self, *arguments: object) -> None:
        run_command("gpg", "--homedir", self.home_directory, "--batch", "--yes", *arguments)
        run_command("gpgconf", "--homedir", self.home_directory, "--kill", "gpg-agent")

    def sign_suite(self, directory: Path, *options: object, suite: str = "stable", is_detached: bool = False) -> None:
        name, mode = ("Release.gpg", "--detach-sign") if is_detached else ("InRelease", "--clearsign")
        self.run_gpg(*options, "--armor", "--output", directory / f"dists/{suite}/{name}", mode, directory / f"dists/{suite}/Release")


class SignedArchive:
    """A signed archive. Each call of write_suite advances the Date by one minute."""

    def __init__(self, directory: Path, key: SigningKey) -> None:
        self.directory, self.key, self.release_time = directory, key, int(time.time()) - 36000

    def write_file(self, path: str, content: bytes) -> None:
        (self.directory / path).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / path).write_bytes(content)
        os.utime(self.directory / path, (self.release_time, self.release_time))

    def write_package(self, name: str, version: str, size: int, architecture: str = "amd64", fields: str = "",
                      *, algorithm: str = "SHA256") -> str:
        control = (f"Package: {name}\nVersion: {version}\nArchitecture: {architecture}\n{fields}"
                   "Maintainer: Test <test@example.invalid>\nDescription: test\n")
        path = f"pool/main/{name}_{version.replace(':', '%3a')}_{architecture}.deb"
        if not (self.directory / path).exists():
            self.write_file(path, encode_package(control, {f"./opt/{name}.{architecture}": generate_content(path, size)}))
        content = (self.directory / path).read_bytes()
        return f"{control}Filename: {path}\nSize: {len(content)}\n{algorithm}: {hashlib.new(algorithm, content).hexdigest()}\n\n"

    def write_suite(self, packages: PackageSpecifications, suite: str = "stable", indexes: Mapping[str, bytes] = {}, fields: str = "",
                    algorithm: str = "SHA256", is_detached: bool = False, uses_by_hash: bool = True, names: str = "") -> None:
        """packages holds the arguments of write_package. indexes maps further paths to their uncompressed content.

        names replaces the lines with Suite and Codename.
        """
        names = names or f"Suite: {suite}\nCodename: {suite}\n"
        self.release_time += 60
        paragraphs = "".join(self.write_package(*package, algorithm=algorithm) for package in packages)
        release = (f"Origin: Test\n{names}Date: {email.utils.formatdate(self.release_time, usegmt=True)}\n"
                   f"Architectures: amd64 i386\nComponents: main\nAcquire-By-Hash: {'yes' if uses_by_hash else 'no'}\n{fields}{algorithm}:\n")
        for index_path, plain in {"main/binary-amd64/Packages": paragraphs.encode(), **indexes}.items():
            for extension, content in (("", plain), (".gz", gzip.compress(plain, 1, mtime=0)), (".xz", lzma.compress(plain, preset=0))):
                content_hash = hashlib.new(algorithm, content).hexdigest()
                release += f" {content_hash} {len(content)} {index_path}{extension}\n"
                if extension:
                    self.write_file(f"dists/{suite}/{index_path}{extension}", content)
                if extension and uses_by_hash:
                    self.write_file(f"dists/{suite}/{os.path.dirname(index_path)}/by-hash/{algorithm}/{content_hash}", content)
        self.write_file(f"dists/{suite}/Release", release.encode())
        self.key.sign_suite(self.directory, suite=suite, is_detached=is_detached)
        os.utime(self.directory / f"dists/{suite}" / ("Release.gpg" if is_detached else "InRelease"), (self.release_time,) * 2)


class MultiArchitectureArchive:
    """packages maps a pool path to (architecture, seed, size). hashes maps each file on disk to its SHA256."""

    def __init__(self, directory: Path, architectures: Iterable[str] = ("amd64", "arm64")) -> None:
        self.directory, self.architectures = directory, list(architectures)
        self.packages: dict[str, tuple[str, object, int]] = {}
        self.hashes: dict[str, str] = {}
        self.implied_hashes: dict[str, dict[str, str]] = {}
        self.date = int(time.time()) - 100_000

    def write_file(self, path: str, content: bytes) -> None:
        if self.hashes.get(path) != compute_hash(content):
            (self.directory / path).parent.mkdir(parents=True, exist_ok=True)
            (self.directory / "incoming").write_bytes(content)
            os.rename(self.directory / "incoming", self.directory / path)
            self.hashes[path] = compute_hash(content)

    def remove_file(self, path: str) -> None:
        (self.directory / path).unlink()
        del self.hashes[path]
        with contextlib.suppress(OSError):
            os.removedirs((self.directory / path).parent)

    def add_package(self, name: str, version: object, architecture: str = "amd64", size: int = 1000, seed: object = None) -> str:
        path = f"pool/main/{name}/{name}_{version}_{architecture}.deb"
        return self.put_package(path, (architecture, seed or path, size))

    def put_package(self, path: str, description: tuple[str, object, int]) -> str:
        self.packages[path] = description
        self.write_file(path, generate_content(*description[1:]))
        return path

    def remove_package(self, path: str) -> tuple[str, object, int]:
        self.remove_file(path)
        return self.packages.pop(path)

    def write_suite(self, suite: str = "stable") -> None:
        self.date += 1
        release = (f"Origin: Test\nSuite: {suite}\nCodename: {suite}\nDate: {email.utils.formatdate(self.date, usegmt=True)}\n"
                   f"Acquire-By-Hash: yes\nArchitectures: {' '.join(self.architectures)}\nComponents: main\nSHA256:\n")
        self.implied_hashes[suite] = {}
        for architecture in self.architectures:
            index = "".join(
                f"Package: {path.split('/')[-1].split('_')[0]}\nVersion: {path.split('_')[1]}\nArchitecture: {package_architecture}\n"
                f"Filename: {path}\nSize: {size}\nSHA256: {self.hashes[path]}\nDescription: test\n\n"
                for path, (package_architecture, _, size) in sorted(self.packages.items())
                if package_architecture in (architecture, "all")).encode()
            directory = f"main/binary-{architecture}"
            for name, content in (("Packages", index), ("Packages.gz", gzip.compress(index, 1, mtime=0))):
                self.write_file(f"dists/{suite}/{directory}/{name}", content)
                self.implied_hashes[suite][f"dists/{suite}/{directory}/by-hash/SHA256/{compute_hash(content)}"] = compute_hash(content)
                release += f" {compute_hash(content)} {len(content)} {directory}/{name}\n"
        self.write_file(f"dists/{suite}/Release", release.encode())

    def remove_suite(self, suite: str) -> None:
        del self.implied_hashes[suite]
        for path in [path for path in self.hashes if path.startswith(f"dists/{suite}/")]:
            self.remove_file(path)

    def list_hashes(self) -> dict[str, str]:
        return {path: value for hashes in (self.hashes, *self.implied_hashes.values()) for path, value in hashes.items()}
