#!/usr/bin/env python3
"""The origin serves retired files for 28 generations.

Trigger: the origin is restored from the guide's three-file backup, and only its two replicas have a retired package.
Expected: a peer that is held one generation behind still gets it. The control restores the whole state directory.
With --without-replicas, no copy of that package remains.
"""
# variants: --without-replicas
# expected-failure --without-replicas: ; the origin lists the file as lost:
from lib import IS_CONTROL

import sys

from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

PATH = "pool/hello_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(replica_count=0 if "--without-replicas" in sys.argv else 2)
        peer = cluster.start_peer()
        peer.wait_for_status("generation", cluster.publish_suite([("hello", "1", 5000)]))
        peer.run_command("hold")
        cluster.publish_suite([("hello", "2", 5000)])
        cluster.origin.stop_process()
        cluster.origin.restore_backup(cluster.origin.create_backup("backup", None if IS_CONTROL else BACKUP_FILE_NAMES))
        cluster.origin.start_process()
        cluster.publish_suite()
        status, _ = peer.fetch_response(PATH)
        return status == 200, f"the held peer answers {status}; the origin lists the file as lost: {PATH in cluster.origin.get_status().get('lost_files', [])}"


run_check(check_promise)
