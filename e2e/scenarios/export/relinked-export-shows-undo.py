#!/usr/bin/env python3
"""R1, R9: a peer that reaches only a held replica learns an undo, also if the replica links its tree again.

Trigger: a key rotation and a withdrawal follow the hold. The peer learns the withdrawal, and stops. The operator undoes
the withdrawal, and the replica loses its tree. The peer starts, and reaches only the replica's web server.
Expected: the peer serves the package. The control omits the rotation.
"""
from lib import IS_CONTROL

import shutil

from lib.cluster import wait_until
from lib.operations import is_reached, run_scenario

WITHDRAWN_PATH = "pool/bad_1_all.deb"
PACKAGES = [("bad", "1", 5000), ("good", "1", 5000)]


def check_promise(swarm):
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive(PACKAGES)
    replica = swarm.start_replica()
    replica.wait_for_status("exported_generation", swarm.compute_generation(1))
    swarm.mirror.directory = replica.export_directory
    peer = swarm.start_peer("--poll-interval", "1s")
    peer.run_command("get", WITHDRAWN_PATH)
    peer.stop_process()
    replica.run_command("hold")
    swarm.publish_archive([*PACKAGES, ("hello", "2", 5000)])
    if not IS_CONTROL:
        swarm.origin.stop_process()
        swarm.rotate_key().check_returncode()
        swarm.origin.start_process()
    swarm.publish_archive()
    swarm.origin.run_command("withdraw", WITHDRAWN_PATH)
    wait_until(lambda: not (replica.export_directory / WITHDRAWN_PATH).exists(), "the package has left the export")
    replica.wait_for_status("exported_generation", swarm.compute_generation(1))

    def check_isolated_peer(expected):
        for daemon in [replica, swarm.origin, *swarm.trackers]:
            daemon.stop_process()
        peer.start_process()
        is_reached(lambda: peer.fetch_file(WITHDRAWN_PATH)[0] == expected, 15)
        http_status = peer.fetch_file(WITHDRAWN_PATH)[0]
        peer.stop_process()
        return http_status

    assert check_isolated_peer(404) == 404
    swarm.start_servers()
    replica.start_process()
    swarm.origin.run_command("withdraw", "--undo", WITHDRAWN_PATH)
    wait_until((replica.export_directory / WITHDRAWN_PATH).exists, "the package is exported again")
    replica.wait_for_status("exported_generation", swarm.compute_generation(1))
    replica.stop_process()
    shutil.rmtree(replica.export_directory)
    replica.start_process()
    replica.wait_for_status("exported_generation", swarm.compute_generation(1))
    http_status = check_isolated_peer(200)
    return http_status == 200, f"the peer answers {http_status} for a package that its mirror exports"


run_scenario(check_promise)
