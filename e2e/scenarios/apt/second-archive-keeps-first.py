#!/usr/bin/env python3
"""P6: apt never gets one archive's lists for the URL of another.

Trigger: a machine has sources of two archives, each with its own swarm and peer, and one key signs both.
`apt enable` runs for the first and then for the second.
Expected: the second `apt enable` is refused, or each archive keeps its own gateway. The control omits the second.
"""
from lib import IS_CONTROL

from lib.apt import AptRoot
from lib.archive import SigningKey
from lib.check import run_check
from lib.cluster import create_cluster


def start_archive(cluster, package_name, key):
    cluster.start_servers(tracker_count=1)
    cluster.write_archive([(package_name, "1", 200_000)])
    key.sign_suite(cluster.archive_directory)
    generation, peer = cluster.publish_suite(), cluster.start_peer()
    peer.wait_for_status("generation", generation)
    return peer


def check_promise():
    with create_cluster() as cluster, create_cluster() as company:
        key = SigningKey(cluster.directory)
        peers = {cluster: start_archive(cluster, "distribution-package", key), company: start_archive(company, "company-package", key)}
        root = AptRoot(cluster.directory / "apt", "".join(f"deb [signed-by={key.keyring_path}] {owner.mirror.url} stable main\n" for owner in peers))

        def enable_peer(owner):
            return root.run_pkgswarm(owner.binary_path, "enable", "--swarm", owner.swarm_path, "--gateway", peers[owner].http_address,
                                     "--state-directory", peers[owner].state_directory)

        enable_peer(cluster).check_returncode()
        second_exit_code = None if IS_CONTROL else enable_peer(company).returncode
        update_exit_code = root.update_lists().returncode
        names = ("distribution-package", "company-package")
        candidates = [root.get_candidate(name) for name in names]
        download_exit_code = root.run_program("apt-get", "install", "--download-only", "--yes", *names).returncode
        return (update_exit_code, download_exit_code, candidates) == (0, 0, ["1", "1"]), (
            f"second enable exits {second_exit_code}; update exits {update_exit_code}; download exits {download_exit_code}; "
            + "; ".join(f"{name}: expected 1, actual {candidate}" for name, candidate in zip(names, candidates)))


run_check(check_promise)
