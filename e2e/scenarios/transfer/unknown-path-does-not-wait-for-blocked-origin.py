#!/usr/bin/env python3
"""P6: apt gets its mirror's answer without delay for a file that the swarm lacks.

Trigger: a firewall passes only the mirror, and drops packets to the trackers and the origin. The release file
lists Translation-en.xz, but the archive has only Translation-en.gz.
Expected: `apt-get update` succeeds within 10 s; stock apt needs under 1 s.
With --package, apt's outdated lists name a package that neither the swarm nor the mirror has. Expected: 404 within 10 s.
With --isolated-origin, the firewall passes the origin too for that package, but the origin reaches no tracker.
The control has no firewall.
"""
# variants: --package --isolated-origin
# intermittent-failure --isolated-origin: 503|still running

from lib import IS_CONTROL

import gzip
import hashlib
import lzma
import subprocess
import sys
import time

from lib.apt import AptRoot, find_error
from lib.archive import SigningKey, write_suite
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.network import split_address
from lib.process import run_command

MAX_DURATION_S, TIMEOUT_S = 10, 20
HAS_ISOLATED_ORIGIN = "--isolated-origin" in sys.argv


def add_translation(cluster):
    content = f"Package: hello\nDescription-md5: {'0' * 32}\nDescription-en: {'test ' * 1000}\n".encode()
    with open(cluster.archive_directory / "dists/stable/Release", "a") as release_file:
        for extension, encoded in (("", content), (".xz", lzma.compress(content)), (".gz", gzip.compress(content))):
            release_file.write(f" {hashlib.sha256(encoded).hexdigest()} {len(encoded)} main/i18n/Translation-en{extension}\n")
    cluster.write_file("dists/stable/main/i18n/Translation-en.gz", encoded)


def drop_packets(servers):
    ports = ", ".join(str(split_address(server.address)[1]) for server in servers)
    run_command("nft", "-f", "-", input="table inet firewall { chain input { type filter hook input priority 0; "
                f"tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }}; }}\n")


def check_promise():
    mirror, requests_package = Mirror(), "--package" in sys.argv or HAS_ISOLATED_ORIGIN
    with start_cluster([mirror.url]) as cluster:
        mirror.directory = cluster.archive_directory
        key = SigningKey(cluster.directory)
        apt_root = AptRoot(cluster.directory / "apt", f"deb [signed-by={key.keyring_path}] {mirror.url} stable main\n")
        if requests_package:
            write_suite(cluster.archive_directory, [("hello", "1", 20_000)])
            key.sign_suite(cluster.archive_directory)
            apt_root.update_lists().check_returncode()
            (cluster.archive_directory / "pool/hello_1_all.deb").unlink()
        write_suite(cluster.archive_directory, [("hello", "2", 20_000)])
        add_translation(cluster)
        key.sign_suite(cluster.archive_directory)
        generation = cluster.publish_archive()
        if not IS_CONTROL:
            drop_packets(cluster.trackers if HAS_ISOLATED_ORIGIN else [cluster.origin, *cluster.trackers])
        peer = cluster.spawn_peer()
        wait_until(lambda: peer.get_status()["generation"] == generation, "peer has the generation", 30)
        peer.fetch_file("dists/stable/InRelease")
        apt_root.run_pkgswarm(peer.binary_path, "enable", "--gateway", peer.http_address, "--archive-url", mirror.url,
                              "--state-directory", peer.state_directory, check=True)
        arguments = ["--download-only", "--yes", "install", "hello"] if requests_package else ["update", "--error-on=any"]
        start_time = time.monotonic()
        try:
            result = apt_root.run_program("apt-get", *arguments, timeout=TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return False, f"apt is still running after {TIMEOUT_S} s"
        duration_s = time.monotonic() - start_time
        has_expected_result = "404" in find_error(result.stdout) if requests_package else result.returncode == 0
        return (has_expected_result and duration_s < MAX_DURATION_S,
                f"apt exited {result.returncode} after {duration_s:.1f} s; {find_error(result.stdout)}")


run_check(check_promise)
