#!/usr/bin/env python3
"""The generation that a peer shows includes the apt indexes that its clients use.

Trigger: apt also fetches Contents, as with apt-file, and the archive has pdiffs for it. The peer switches to generation 2
and is put on hold. Later publishes replace the indexes at the mirror and end their retention. Then "apt update" runs.
With --origin-down, there is no later publish: the mirror has generation 1, and the origin stops.
With --no-pdiffs, apt has Acquire::PDiffs "false". With --gateway, apt's source is the peer's gateway, without a hold or Contents.
Expected: the update succeeds, and shows generation 2. The control's archive has no pdiffs.
"""

# variants: --origin-down

from lib import IS_CONTROL

import email.utils
import gzip
import hashlib
import os
import shutil
import sys

from lib.apt import find_error
from lib.check import run_check
from lib.site import start_site

CONTENTS_TARGET = """Acquire::IndexTargets::deb::Contents-deb {
    MetaKey "$(COMPONENT)/Contents-$(ARCHITECTURE)"; ShortDescription "Contents"; Description "Contents";
    KeepCompressed "true";
};
"""
USES_GATEWAY = "--gateway" in sys.argv
STOPS_ORIGIN = USES_GATEWAY or "--origin-down" in sys.argv
RELEASE = "bookworm" if "--bookworm" in sys.argv else "trixie"
LATER_PUBLISH_COUNT = 30


def format_checksum(content, name=""):
    return f" {hashlib.sha256(content).hexdigest()} {len(content)} {name}".rstrip() + "\n"


def build_indexes(archive, version):
    contents = f"usr/bin/hello{version} utils/hello\n" + "".join(f"usr/share/{number} utils/hello\n" for number in range(2000))
    return {"binary-amd64/Packages": archive.write_package("hello", str(version), 1000).encode(), "Contents-amd64": contents.encode()}


def write_index(archive, path, content):
    for name in (path, f"{os.path.dirname(path)}/by-hash/SHA256/{hashlib.sha256(content).hexdigest()}"):
        archive.write_file(f"dists/stable/main/{name}", content)
    return format_checksum(content, f"main/{path}")


def publish_version(site, version):
    archive = site.archive
    archive.release_time += 60
    shutil.rmtree(archive.directory / "dists", ignore_errors=True)
    release = (f"Suite: stable\nCodename: stable\nDate: {email.utils.formatdate(archive.release_time, usegmt=True)}\n"
               "Architectures: amd64\nComponents: main\nAcquire-By-Hash: yes\nSHA256:\n")
    for path, content in build_indexes(archive, version).items():
        release += format_checksum(content, f"main/{path}") + write_index(archive, f"{path}.gz", gzip.compress(content))
        if version > 1 and not IS_CONTROL:
            previous = build_indexes(archive, version - 1)[path]
            patch = b"1c\n" + content.splitlines(True)[0] + b".\n"
            if path.endswith("Packages"):
                patch = b"1,%dc\n%s.\n" % (previous.count(b"\n"), content)
            compressed_patch = gzip.compress(patch)
            write_index(archive, f"{path}.diff/{version}.gz", compressed_patch)
            release += write_index(archive, f"{path}.diff/Index", (
                f"SHA256-Current:{format_checksum(content)}SHA256-History:\n{format_checksum(previous, version)}SHA256-Patches:\n"
                f"{format_checksum(patch, version)}SHA256-Download:\n{format_checksum(compressed_patch, f'{version}.gz')}").encode())
    archive.write_file("dists/stable/Release", release.encode())
    archive.key.sign_suite(archive.directory)
    return site.cluster.publish_archive()


def check_promise():
    with start_site() as site:
        publish_version(site, 1)
        site.synchronize_mirror()
        peer = site.start_peer()
        machine = site.create_machine(RELEASE)
        if USES_GATEWAY:
            machine.write_file("etc/apt/sources.list", f"deb http://{peer.http_address} stable main\n")
        else:
            machine.enable_peer(peer).write_file("etc/apt/apt.conf.d/50apt-file", CONTENTS_TARGET)
        if "--no-pdiffs" in sys.argv:
            machine.write_file("etc/apt/apt.conf.d/60pdiffs", 'Acquire::PDiffs "false";\n')
        machine.require_success("apt-get update --error-on=any")
        peer.wait_for_generation(publish_version(site, 2))
        if not USES_GATEWAY:
            peer.run_command("hold")
        if STOPS_ORIGIN:
            site.cluster.origin.kill_process()
        else:
            for version in range(3, 3 + LATER_PUBLISH_COUNT):
                publish_version(site, version)
            site.synchronize_mirror()
        result = machine.run_script("apt-get update", 250)
        print(result.output)
        candidate = machine.get_candidate("hello")
        return result.returncode == 0 and candidate == "2", (
            f"apt-get update exited {result.returncode} after {result.duration_s:.0f} s with candidate {candidate}: {find_error(result.output)}")


run_check(check_promise)
