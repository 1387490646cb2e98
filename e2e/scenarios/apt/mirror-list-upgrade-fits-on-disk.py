#!/usr/bin/env python3
"""P6: an installation that succeeds with stock apt also succeeds with pkgswarm.

Trigger: as in apt/compressible-packages-fit-on-disk.py, stock apt needs 9 times the download and 9.5 times are free.
The source is a list of four mirrors, over which apt spreads the packages. It starts one method process for each host.
With --container the source is one mirror, and apt cannot see the peer's state directory, as in docs/guides/fleet.md.
With --other-repository the source is one mirror, and a repository on another host has 12 of the 20 packages.
Then 9.25 times the download are free. With --slow-method that repository uses https, whose method takes 10 s to start.
Expected: `apt-get install` succeeds. The peer may refuse the packages, so that apt uses its mirror.
--control leaves out `pkgswarm apt enable`.
"""

# variants: --container --other-repository --slow-method
from lib import IS_CONTROL

import gzip
import sys

from lib.archive import SignedArchive, build_tar, generate_content
from lib.check import run_check
from lib.mirror import Mirror, TlsMirror
from lib.site import start_site

NAMES, PACKAGE_SIZE, COMPRESSION_RATIO = [f"package{index}" for index in range(20)], 2_000_000, 8
FIELDS = f"Installed-Size: {COMPRESSION_RATIO * PACKAGE_SIZE // 1024}\n"
HAS_SLOW_METHOD = "--slow-method" in sys.argv


def build_compressed_package(name):
    control = f"Package: {name}\nVersion: 1\nArchitecture: amd64\n{FIELDS}Maintainer: Test <test@example.invalid>\nDescription: test\n"
    data = generate_content(name, PACKAGE_SIZE).ljust(COMPRESSION_RATIO * PACKAGE_SIZE, b"x")
    members = {"debian-binary": b"2.0\n", "control.tar": build_tar({"./control": control.encode()}),
               "data.tar.gz": gzip.compress(build_tar({f"./opt/{name}": data}), mtime=0)}
    return b"!<arch>\n" + b"".join(f"{member:16}{0:<12}{0:<6}{0:<6}{100644:<8}{len(content):<10}`\n".encode() + content +
                                   b"\n" * (len(content) % 2) for member, content in members.items())


def check_promise():
    with start_site() as site:
        other_archive = SignedArchive(site.cluster.directory / "other", site.archive.key)
        other_names = NAMES[8:] if "--other-repository" in sys.argv or HAS_SLOW_METHOD else []
        for name in NAMES:
            archive = other_archive if name in other_names else site.archive
            archive.write_file(f"pool/main/{name}_1_amd64.deb", build_compressed_package(name))
        site.publish_suite([(name, "1", 0, "amd64", FIELDS) for name in NAMES if name not in other_names])
        machine, disk_directory = site.create_machine("trixie"), site.cluster.directory / "disk"
        disk_directory.mkdir()
        disk_size = int((COMPRESSION_RATIO + (1.25 if other_names else 1.5)) * PACKAGE_SIZE * len(NAMES))
        site.mount_file_system(disk_directory, "-t", "tmpfs", "-o", f"size={disk_size},mode=755", "tmpfs")
        state_directory = site.cluster.directory / f"peer{len(site.cluster.nodes)}"
        for mount_point in (state_directory, machine.root / "var/cache/apt/archives", machine.root / "opt"):
            mount_point.mkdir(exist_ok=True)
            (disk_directory / mount_point.name).mkdir()
            site.mount_file_system(mount_point, "--bind", disk_directory / mount_point.name)
        peer = site.start_peer()
        if other_names:
            other_archive.write_suite([(name, "1", 0, "amd64", FIELDS) for name in other_names])
            if HAS_SLOW_METHOD:
                other_mirror = TlsMirror(other_archive.directory, site.cluster.directory)
                machine.use_tls_source(other_mirror, site.mirror.url)
            else:
                other_mirror = Mirror(other_archive.directory, host="127.0.0.4")
            machine.write_file("etc/apt/sources.list.d/other.list", f"deb {other_mirror.url} stable main\n")
            if not IS_CONTROL:
                machine.enable_peer(peer)
        elif "--container" not in sys.argv:
            mirrors = [site.mirror, *(Mirror(site.mirror.directory, host=f"127.0.0.{index}") for index in (4, 5, 6))]
            machine.write_file("etc/apt/mirrors.list", "".join(f"{mirror.url}\n" for mirror in mirrors))
            machine.write_file("etc/apt/sources.list", "deb mirror+file:/etc/apt/mirrors.list stable main\n")
            if not IS_CONTROL:
                machine.enable_peer(peer)
        elif not IS_CONTROL:
            machine.require_success(f"pkgswarm apt enable --gateway {peer.http_address} --archive-url {site.mirror.url}")
        machine.require_success("apt-get update --error-on=any")
        if HAS_SLOW_METHOD and not IS_CONTROL:
            machine.require_success("sed -i '$i sleep 10' /etc/apt/pkgswarm-methods/https")
        result = machine.run_script("apt-get --yes install " + " ".join(NAMES))
        states = machine.run_script("dpkg-query --show --showformat='${db:Status-Status} ' 'package*'").output.split()
        return result.returncode == 0, (f"exit code {result.returncode}, ENOSPC: {'No space left' in result.output}, "
                                        f"{states.count('installed')} installed, {states.count('unpacked')} unpacked and not configured")


run_check(check_promise)
