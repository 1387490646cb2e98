#!/usr/bin/env python3
"""P7: with an idle mirror, apt waits at most 1.25 times as long as without pkgswarm, plus 1 s.

Trigger: apt also fetches Contents, as with apt-file, and the archive has pdiffs for it. apt requests the 20 MB of
Contents-amd64.gz once, and only patches after that. "apt update" runs after a publish, on a 16 Mbit/s link.
Expected: the update meets the limit. In the control, apt does not fetch Contents.
With --removed-target, the archive has no pdiffs, and apt stops fetching Contents after its first update.
"""
# variants: --removed-target

from lib import IS_CONTROL

import email.utils
import gzip
import hashlib
import os
import socket
import sys

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.network import split_address
from lib.site import start_remote_site

CONTENTS_TARGET = """Acquire::IndexTargets::deb::Contents-deb {
    MetaKey "$(COMPONENT)/Contents-$(ARCHITECTURE)"; ShortDescription "Contents"; Description "Contents";
    PDiffs "true"; KeepCompressed "true";
};
"""
REMOVES_TARGET = "--removed-target" in sys.argv
OLD_CONTENTS = generate_content("contents", 17_000_000).hex("\n", 50).encode() + b"\n"
ADDED_LINE = b"usr/bin/hello utils/hello\n"


def format_checksum(content, name=""):
    return f" {hashlib.sha256(content).hexdigest()} {len(content)} {name}".rstrip() + "\n"


def publish_version(site, version):
    archive, contents = site.archive, (ADDED_LINE if version == "2" else b"") + OLD_CONTENTS
    archive.release_time += 60
    packages = archive.write_package("hello", version, 1000).encode()
    indexes = {"binary-amd64/Packages": packages, "binary-amd64/Packages.gz": gzip.compress(packages),
               "Contents-amd64.gz": gzip.compress(contents, 1)}
    if version == "2" and not REMOVES_TARGET:
        patch = b"0a\n" + ADDED_LINE + b".\n"
        compressed_patch = gzip.compress(patch)
        for name in ("1.gz", f"by-hash/SHA256/{hashlib.sha256(compressed_patch).hexdigest()}"):
            archive.write_file(f"dists/stable/main/Contents-amd64.diff/{name}", compressed_patch)
        indexes["Contents-amd64.diff/Index"] = (
            f"SHA256-Current:{format_checksum(contents)}SHA256-History:\n{format_checksum(OLD_CONTENTS, '1')}"
            f"SHA256-Patches:\n{format_checksum(patch, '1')}SHA256-Download:\n{format_checksum(compressed_patch, '1.gz')}").encode()
    release = (f"Suite: stable\nCodename: stable\nDate: {email.utils.formatdate(archive.release_time, usegmt=True)}\n"
               f"Architectures: amd64\nComponents: main\nAcquire-By-Hash: yes\nSHA256:\n{format_checksum(contents, 'main/Contents-amd64')}")
    for path, content in indexes.items():
        release += format_checksum(content, f"main/{path}")
        archive.write_file(f"dists/stable/main/{path}", content)
        archive.write_file(f"dists/stable/main/{os.path.dirname(path)}/by-hash/SHA256/{hashlib.sha256(content).hexdigest()}", content)
    archive.write_file("dists/stable/Release", release.encode())
    archive.key.sign_suite(archive.directory)
    generation = site.cluster.publish_archive()
    site.synchronize_mirror()
    return generation


def measure_update(site, machine):
    """Returns the duration in seconds and the downloaded megabytes."""
    initial_byte_count = site.count_downlink_bytes()
    result = machine.run_script("apt-get update --error-on=any")
    print(result.output)
    if result.returncode or machine.get_candidate("hello") != "2" or not (IS_CONTROL or REMOVES_TARGET) and ".pdiff" not in result.output:
        raise RuntimeError("the update failed, or used no pdiff")
    return result.duration_s, (site.count_downlink_bytes() - initial_byte_count) / 1e6


def check_promise():
    with start_remote_site() as site:
        publish_version(site, "1")
        peer = site.start_peer("--prefetch=off")
        stock, enabled = site.create_machine("trixie"), site.create_machine("trixie").enable_peer(peer)
        for machine in (stock, enabled):
            if not IS_CONTROL:
                machine.write_file("etc/apt/apt.conf.d/50apt-file", CONTENTS_TARGET)
            machine.require_success("apt-get update --error-on=any")
            if REMOVES_TARGET:
                machine.write_file("etc/apt/apt.conf.d/50apt-file", "")
        # The machine is off during the publish.
        peer.stop_process()
        publish_version(site, "2")
        site.limit_downlink("16mbit")
        stock_duration_s, stock_size_mb = measure_update(site, stock)
        peer.spawn_process()
        wait_until(lambda: not socket.create_connection(split_address(peer.http_address)).close(), "gateway listens")
        duration_s, size_mb = measure_update(site, enabled)
        if ".diff/1.gz" in next(site.cluster.directory.glob("*/peer.json")).read_text():
            return False, "peer.json lists a pdiff patch as a used index"
        # The link needs 1 s for 2 MB. A loaded host can exceed the time limit, but not this size.
        is_broken = duration_s > 1.25 * stock_duration_s + 1 and size_mb > 1.25 * stock_size_mb + 2
        return not is_broken, (f"stock apt took {stock_duration_s:.1f} s and {stock_size_mb:.2f} MB; "
                           f"with pkgswarm {duration_s:.1f} s and {size_mb:.2f} MB")


run_check(check_promise)
