#!/usr/bin/env python3
"""P6: an installation that fits the disk with stock apt also fits with pkgswarm, whatever its number of packages.

Trigger: the peer's state directory, apt's cache and the installed files share one file system, which has 12 MB more than
stock apt needs. apt installs 1,040 packages, but sends the method only 1,000 requests at a time. The last 30 packages have
most of the bytes, so the method's space estimate omits them when the peer stores its copies of the first ones.
With --cached, there are only 50 packages, and apt's cache already has the large ones, as after an interrupted download.
Expected, on apt 2.6 and apt 3: exit code 0, as with stock apt. The control has 50 packages and an empty cache.
"""
# variants: --cached
# slow

from lib import IS_CONTROL

import os
import shutil
import sys

from lib.check import run_check
from lib.site import RELEASES, start_site

IS_CACHED = "--cached" in sys.argv
SPARE_BYTES = 12_000_000


def list_packages(prefix, count, size):
    return [(f"{prefix}{index:04}", "1", size, "amd64", f"Installed-Size: {size // 1024 + 1}\n") for index in range(count)]


LARGE_PACKAGES = list_packages("z-large", 30, 5_000_000)
PACKAGES = list_packages("a-medium", 10, 2_000_000) + list_packages("m-small", 10 if IS_CONTROL or IS_CACHED else 1000, 10) + LARGE_PACKAGES


def install_packages(site, release, uses_peer):
    machine = site.create_machine(release)
    disk_directory = machine.root.parent / "disk"
    disk_directory.mkdir()
    download_size = sum(-(-path.stat().st_size // 4096) * 4096 for path in (site.archive.directory / "pool/main").iterdir())
    installed_size = sum(-(-size // 4096) * 4096 for _, _, size, *_ in PACKAGES)
    site.mount_file_system(disk_directory, "-t", "tmpfs", "-o", "size=1g,mode=755", "tmpfs")
    state_directory = site.cluster.directory / f"peer{len(site.cluster.nodes)}"
    for mount_point in (state_directory, machine.root / "var/cache/apt/archives", machine.root / "opt"):
        mount_point.mkdir(exist_ok=True)
        (disk_directory / mount_point.name).mkdir()
        site.mount_file_system(mount_point, "--bind", disk_directory / mount_point.name)
    peer = site.start_peer()
    if uses_peer:
        machine.enable_peer(peer)
    machine.require_success("rm -f /etc/apt/apt.conf.d/docker-clean; apt-get update --error-on=any")
    size = shutil.disk_usage(disk_directory).used + download_size + installed_size + SPARE_BYTES
    os.system(f"mount -o remount,size={size} {disk_directory}")
    for name, *_ in LARGE_PACKAGES if IS_CACHED else ():
        shutil.copy(site.archive.directory / f"pool/main/{name}_1_amd64.deb", machine.root / "var/cache/apt/archives")
    result = machine.run_script("apt-get --yes install " + " ".join(name for name, *_ in PACKAGES), 300)
    states = machine.run_script("dpkg-query --show --showformat='${db:Status-Status} '").output.split()
    stored_size = sum(path.stat().st_size for path in (state_directory / "store/blobs").iterdir())
    peer.kill_process()
    shutil.rmtree(disk_directory, ignore_errors=True)
    return result.returncode, (f"{release}: exit code {result.returncode}, ENOSPC: {'No space left' in result.output}, "
                               f"{states.count('unpacked')} unpacked and not configured, the peer stores {stored_size // 10**6} MB")


def check_promise():
    with start_site() as site:
        site.publish_suite(PACKAGES)
        exit_code, observation = install_packages(site, "trixie", uses_peer=False)
        assert exit_code == 0, f"stock apt: {observation}"
        results = [install_packages(site, release, uses_peer=True) for release in RELEASES]
        return not any(exit_code for exit_code, _ in results), "; ".join(observation for _, observation in results)


run_check(check_promise)
