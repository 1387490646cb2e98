#!/usr/bin/env python3
"""ARC6: `leave` stops an archive's peer and deletes its store, or else fails.

Trigger: as in packaging/leave-deletes-configured-store.py, but `apt disable --name` precedes `leave`. An interrupted `leave` has the same effect.
Expected: if `leave` exits 0, the package is deleted. The control omits `apt disable`.
Run it in a checkout, or set PKGSWARM_SOURCE_DIRECTORY.
"""
from lib import IS_CONTROL

import re

from lib.check import run_check
from lib.cluster import start_cluster
from lib.packaging import DebianRoot
from lib.process import format_output


def check_promise():
    with start_cluster(has_mirror=True) as cluster, DebianRoot(cluster.directory) as root:
        root.configure_swarm(cluster)
        generation = cluster.publish_suite([("hello", "1", 50_000)])
        root_key = re.search(r"root-key\s*=\s*['\"](.*)['\"]", cluster.swarm_path.read_text())[1]
        root.run_shell(f"""rm /etc/pkgswarm/swarm.toml; dpkg --install {root.add_package()}
            pkgswarm join {cluster.origin.url} --name company --root-key {root_key} --state-directory /srv/company""").check_returncode()
        peer = cluster.create_peer()
        peer.state_directory = root.directory / "srv/company"
        peer.start_process().wait_for_generation(generation)
        blob_path = peer.format_blob_path(peer.fetch_file("pool/hello_1_all.deb"))
        peer.stop_process()
        if not IS_CONTROL:
            root.run_shell("pkgswarm apt disable --name company").check_returncode()
        result = root.run_shell("pkgswarm leave --name company")
        return result.returncode != 0 or not blob_path.exists(), f"the package is stored: {blob_path.exists()}; leave {format_output(result)!r}"


run_check(check_promise)
