#!/usr/bin/env python3
"""apt's percentage advances while the peer rebuilds a package.

Trigger: apt downloads a package with 16 MB of compressible data, whose rebuild runs `xz -6` for longer than 6 s, unless the processor is very fast.
Expected: fewer than 12 consecutive progress updates (6 s) show the same percentage. The control has --deltas off.
"""
# variants: --late
# slow
# needs-idle-host
from lib import IS_CONTROL

import concurrent.futures
import itertools
import re

from lib.apt import create_apt_root, download_upgrade
from lib.archive import generate_content
from lib.check import run_check
from lib.delta import publish_packages, start_mirrored_cluster
from lib.package import build_package, install_packages

CONTENT_SIZE, MAX_UPDATE_COUNT = 16_000_000, 12


def check_promise():
    with start_mirrored_cluster() as (cluster, mirror), concurrent.futures.ThreadPoolExecutor() as executor:
        content = generate_content("browser", CONTENT_SIZE).translate(bytes(range(16)) * 16)
        old_package, new_package = executor.map(lambda version: build_package(
            cluster.directory, "browser", version, {"usr/lib/browser": content, "usr/lib/version": version.encode()}, ("-Zxz", "-z6")), "12")
        publish_packages(cluster, [old_package])
        result = publish_packages(cluster, [new_package])
        assert result["delta_count"] == 1, result
        status_path = install_packages(cluster.directory / "root", [old_package])
        peer = cluster.start_peer("--deltas", "off" if IS_CONTROL else "always", "--dpkg-status", status_path)
        peer.wait_for_generation(result["generation"])
        root = create_apt_root(cluster.directory / "apt", mirror.url, status_path)
        root.enable_gateway(peer, mirror.url).check_returncode()
        root.update_lists().check_returncode()
        download, _ = download_upgrade(root, "-o", "APT::Status-Fd=1")
        download.check_returncode()
        assert IS_CONTROL or peer.get_status()["bytes_rebuilt"], "the peer rebuilt nothing"
        percentages = re.findall(r"(?m)^dlstatus:\d+:(\d+)", download.stdout)
        update_count = max(len(list(updates)) for _, updates in itertools.groupby(percentages))
        return update_count < MAX_UPDATE_COUNT, (
            f"consecutive updates with one percentage: expected below {MAX_UPDATE_COUNT}, actual {update_count}")


run_check(check_promise)
