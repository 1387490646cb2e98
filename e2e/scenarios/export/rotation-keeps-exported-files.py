#!/usr/bin/env python3
"""A replica exports retired packages for 32 generations, also after a catalog rebuild and a precautionary rotation.

Trigger: a replica loses its catalog, and is stopped while the origin runs 'rotate-key --stolen' without '--offline',
which keeps all retired paths, and publishes. One more generation follows the replica's start.
Expected: the retired packages stay in the export. The control keeps the catalog.
"""
from lib import IS_CONTROL
import time
from lib.check import run_check
from lib.cluster import create_cluster

PATHS = [f"pool/hello_{version}_all.deb" for version in "123"]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin, replica = cluster.origin, cluster.start_exporter()
        for version in range(1, 13):
            generation = cluster.publish_suite([("hello", str(version), 5000)])
            replica.wait_for_status("exported_generation", generation, 60)
        replica.stop_process()
        if not IS_CONTROL:
            (replica.state_directory / "catalog.db").unlink()
        assert all((replica.export_directory / path).exists() for path in PATHS)
        origin.stop_process()
        cluster.rotate_key("--stolen").check_returncode()
        origin.start_process()
        generation = cluster.publish_suite([("hello", "13", 5000)])
        replica.start_process().wait_for_status("exported_generation", generation, 60)
        replica.wait_for_status("exported_generation", cluster.publish_suite([("hello", "14", 5000)]), 60)
        time.sleep(5)
        exported = [(replica.export_directory / path).exists() for path in PATHS]
        statuses = [origin.fetch_response(path)[0] for path in PATHS]
        return all(exported), f"the origin answers {statuses} for three retired packages; exported: {exported}"


run_check(check_promise)
