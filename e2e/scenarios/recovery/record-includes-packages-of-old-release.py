#!/usr/bin/env python3
"""With the archive's .pkgswarm/published-entries, the recovery from a theft keeps the genuine retired packages.

Trigger: a swarm of 4d16dda publishes two generations, is upgraded with its disks and publishes a third, which writes that
file. The origin is then restored from its three key files, runs "rotate-key --offline --stolen" and publishes.
Expected: the origin serves the packages of all three generations, and a running replica still exports them.
The control publishes every generation with the current release.
"""
from lib import IS_CONTROL
import os
from lib.check import run_check, try_wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

PATHS = [f"pool/hello_{version}_all.deb" for version in "123"]


def check_promise():
    with create_cluster() as cluster:
        if not IS_CONTROL:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin, replica = cluster.origin, cluster.start_exporter()
        for version in "123":
            if version == "3":
                cluster.upgrade_nodes()
            replica.wait_for_status("exported_generation", cluster.publish_suite([("hello", version, 5000)]), 60)
        origin.stop_process()
        origin.restore_backup(origin.create_backup("backup", BACKUP_FILE_NAMES))
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        origin.start_process()
        replica.wait_for_status("exported_generation", cluster.publish_suite([("hello", "4", 5000)]), 60)
        try_wait_until(lambda: all(origin.fetch_response(path)[0] == 200 for path in PATHS), 10)
        statuses = [origin.fetch_response(path)[0] for path in PATHS]
        exported = [(replica.export_directory / path).exists() for path in PATHS]
        return statuses == [200] * 3 and all(exported), (
            f"for the genuine packages of three generations, the origin answers {statuses}; exported: {exported}")


run_check(check_promise)
