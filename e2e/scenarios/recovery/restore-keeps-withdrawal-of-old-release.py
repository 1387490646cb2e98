#!/usr/bin/env python3
"""A restored origin reverts no withdrawal.

Trigger: a package was withdrawn under the previous release. Every node is then upgraded. The origin is restored from a
backup older than the withdrawal, and its operator changes the origin's URL while no tracker is reachable.
Control: the package is withdrawn after the upgrade.
Expected: once the trackers are reachable, the merged roster has the withdrawal and the peer refuses the package.
"""

from lib import IS_CONTROL

import hashlib
import os
import time

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.network import block_addresses

PACKAGE_PATH = "pool/hello_1.0_all.deb"


def check_promise():
    with start_cluster(binary_path=os.environ["PKGSWARM_0_1_BINARY"]) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 100_000)])
        content_hash = hashlib.sha256((cluster.archive_directory / PACKAGE_PATH).read_bytes()).hexdigest()
        cluster.publish_once()
        backup = cluster.back_up_origin()
        if not IS_CONTROL:
            cluster.origin.run_command("withdraw", PACKAGE_PATH)
        cluster.upgrade_nodes()
        if IS_CONTROL:
            cluster.origin.run_command("withdraw", PACKAGE_PATH)
        peer = cluster.spawn_peer()
        peer.wait_for_generation(cluster.publish_once()["generation"])
        assert peer.fetch_response(PACKAGE_PATH, timeout_s=60)[0] != 200, "the withdrawal had no effect"

        block_addresses(*(tracker.address for tracker in cluster.trackers))
        cluster.restore_origin(backup)
        cluster.change_roster("set-origin", f"http://{cluster.origin.http_address}".replace("127.0.0.1", "localhost"))
        block_addresses()
        time.sleep(20)
        generation = cluster.publish_once()["generation"]
        peer.fetch_response("dists/stable/Release", timeout_s=60)
        peer.wait_for_generation(generation)
        is_withdrawn, (status, _) = content_hash in cluster.change_roster("show"), peer.fetch_response(PACKAGE_PATH, timeout_s=60)
        return is_withdrawn and status != 200, f"the roster still has the withdrawal: {is_withdrawn}; the peer answers {status}"


run_check(check_promise)
