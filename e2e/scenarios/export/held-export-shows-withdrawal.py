#!/usr/bin/env python3
"""A peer that reaches only a mirror learns withdrawals from it, also after a key rotation.

Trigger: the mirror is a held replica. The operator publishes, rotates the signing key, and withdraws a package.
The replica applies the withdrawal. A peer with that package then starts, and reaches only the replica's web server.
Expected: the peer refuses the package within 15 s. The control omits the rotation.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster

PACKAGE_PATH = "pool/bad_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("bad", "1", 5000)])
        replica, peer = cluster.start_exporter(), cluster.start_peer("--poll-interval", "1s")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        cluster.mirror.directory = replica.export_directory
        peer.run_command("get", PACKAGE_PATH)
        peer.stop_process()
        replica.run_command("hold")
        cluster.publish_suite([("bad", "1", 5000), ("hello", "1", 5000)])
        if not IS_CONTROL:
            cluster.origin.stop_process()
            cluster.rotate_key().check_returncode()
            cluster.origin.start_process()
        cluster.publish_suite()
        cluster.origin.run_command("withdraw", PACKAGE_PATH)
        wait_until(lambda: not (replica.export_directory / PACKAGE_PATH).exists(), "the package has left the export")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        for daemon in [replica, cluster.origin, *cluster.trackers]:
            daemon.stop_process()
        peer.start_process()
        try_wait_until(lambda: peer.fetch_response(PACKAGE_PATH)[0] == 404, 15)
        http_status = peer.fetch_response(PACKAGE_PATH)[0]
        return http_status == 404, f"the peer behind the held replica answers {http_status} for the withdrawn package"


run_check(check_promise)
