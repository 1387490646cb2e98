#!/usr/bin/env python3
"""The origin serves retired files for 28 generations, also after an upgrade and a key rotation.

Trigger: an origin of 4d16dda publishes three generations, is upgraded with its disk, and runs 'rotate-key --stolen' and a publish.
With --restored, the current release publishes them, and the origin is restored from a backup of generation 2. The guide recommends the rotation there.
Expected: the origin serves the packages of all three generations, which it has signed itself.
The control publishes all generations with the current release, and keeps the disk.
"""
# variants: --restored
from lib import IS_CONTROL
import os
import sys
from lib.check import run_check
from lib.cluster import create_cluster

IS_RESTORED = "--restored" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        if not IS_CONTROL and not IS_RESTORED:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin = cluster.origin
        cluster.publish_suite([("hello", "1", 5000)])
        cluster.publish_suite([("hello", "2", 5000)])
        origin.stop_process()
        backup_directory = origin.create_backup("backup")
        origin.start_process()
        cluster.publish_suite([("hello", "3", 5000)])
        origin.stop_process()
        cluster.upgrade_nodes()
        if IS_RESTORED and not IS_CONTROL:
            origin.restore_backup(backup_directory)
        cluster.rotate_key("--stolen").check_returncode()
        origin.start_process()
        cluster.publish_suite([("hello", "4", 5000)])
        statuses = [origin.fetch_response(f"pool/hello_{version}_all.deb")[0] for version in "123"]
        return statuses == [200] * 3, f"after the rotation the origin answers {statuses} for the packages of the three preceding generations"


run_check(check_promise)
