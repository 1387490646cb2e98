#!/usr/bin/env python3
"""A node rejects the previous key once it has seen the new certificate.

Trigger: a peer is stopped during a rotation. The revoked key then withdraws a package, and the peer receives that roster
from a mirror while the other servers are stopped.
Expected: when they return, the origin and the peer serve the package. The control signs no withdrawal.
"""
from lib import IS_CONTROL
import shutil
from lib.archivedirectory import check_reported_withdrawal
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.network import allocate_address
from lib.node import Node

PACKAGES, PATH = [("update", "1", 5000)], "pool/update_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        origin, peer = cluster.origin, cluster.start_peer("--poll-interval", "200ms")
        peer.wait_for_status("generation", cluster.publish_suite(PACKAGES))
        peer.run_command("get", PATH)
        peer.stop_process()
        origin.stop_process()
        backup_directory = origin.create_backup("backup")
        cluster.rotate_key("--stolen").check_returncode()
        origin.start_process()
        generation = cluster.publish_suite(PACKAGES, synchronizes_mirror=False)
        for server in origin, *cluster.trackers:
            server.stop_process()
        peer.start_process()
        if not IS_CONTROL:
            # The archive has the new certificate, which would stop the revoked origin.
            shutil.rmtree(cluster.archive_directory)
            revoked_origin = Node(cluster, "revoked", "origin", allocate_address())
            revoked_origin.restore_backup(backup_directory)
            check_reported_withdrawal(revoked_origin, revoked_origin.start_process().try_command("withdraw", PATH), PATH)
            revoked_origin.stop_process()
            shutil.copy(revoked_origin.state_directory / "state", cluster.mirror_directory / ".pkgswarm/state")
            wait_until(lambda: peer.fetch_response(PATH)[0] == 404, "the peer refuses the file", 30)
        cluster.start_servers()
        peer.wait_for_status("generation", generation, 90)
        try_wait_until(lambda: origin.get_status()["withdrawn_count"], 15)
        statuses = [daemon.fetch_response(PATH)[0] for daemon in (origin, peer)]
        return statuses == [200, 200], f"the origin and the peer answer {statuses} for the package"


run_check(check_promise)
