#!/usr/bin/env python3
"""A peer that reaches only a held replica learns an undo, also if the replica links its tree again.

Trigger: a key rotation and a withdrawal follow the hold. The peer learns the withdrawal, and stops. The operator undoes
the withdrawal, and the replica loses its tree. The peer starts, and reaches only the replica's web server.
Expected: the peer serves the package. The control omits the rotation.
"""
from lib import IS_CONTROL

import shutil

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster

WITHDRAWN_PATH = "pool/bad_1_all.deb"
PACKAGES = [("bad", "1", 5000), ("good", "1", 5000)]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite(PACKAGES)
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        cluster.mirror.directory = replica.export_directory
        peer = cluster.start_peer("--poll-interval", "1s")
        peer.run_command("get", WITHDRAWN_PATH)
        peer.stop_process()
        replica.run_command("hold")
        cluster.publish_suite([*PACKAGES, ("hello", "2", 5000)])
        if not IS_CONTROL:
            cluster.origin.stop_process()
            cluster.rotate_key().check_returncode()
            cluster.origin.start_process()
        cluster.publish_suite()
        cluster.origin.run_command("withdraw", WITHDRAWN_PATH)
        wait_until(lambda: not (replica.export_directory / WITHDRAWN_PATH).exists(), "the package has left the export")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))

        def check_isolated_peer(expected):
            for daemon in [replica, cluster.origin, *cluster.trackers]:
                daemon.stop_process()
            peer.start_process()
            try_wait_until(lambda: peer.fetch_response(WITHDRAWN_PATH)[0] == expected, 15)
            http_status = peer.fetch_response(WITHDRAWN_PATH)[0]
            peer.stop_process()
            return http_status

        assert check_isolated_peer(404) == 404
        cluster.start_servers()
        replica.start_process()
        cluster.origin.run_command("withdraw", "--undo", WITHDRAWN_PATH)
        wait_until((replica.export_directory / WITHDRAWN_PATH).exists, "the package is exported again")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        replica.stop_process()
        shutil.rmtree(replica.export_directory)
        replica.start_process()
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        http_status = check_isolated_peer(200)
        return http_status == 200, f"the peer answers {http_status} for a package that its mirror exports"


run_check(check_promise)
