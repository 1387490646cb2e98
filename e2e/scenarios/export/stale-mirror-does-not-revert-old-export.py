#!/usr/bin/env python3
"""After a state restore, the export keeps its later generation, whatever a mirror reports.

Trigger: a replica of 4d16dda gets a state directory from before a key rotation, and a bit flips in the key of the
exported .pkgswarm/state. The replica is upgraded while it reaches only a mirror that has the backup's generation.
Expected: the export keeps the newest package. In the control the mirror is empty.
"""
from lib import IS_CONTROL

import os

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

# This offset is within the key for any length of the two serial numbers that precede it.
KEY_OFFSET = 30


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)], synchronizes_mirror=not IS_CONTROL)
        replica = cluster.start_exporter(binary_path=os.environ["PKGSWARM_0_2_BINARY"])
        replica.wait_for_status("exported_generation", cluster.compute_generation(1))
        replica.stop_process()
        backup_directory = replica.create_backup("backup")
        replica.start_process()
        cluster.origin.stop_process()
        cluster.rotate_key("--offline").check_returncode()
        cluster.origin.start_process()
        generation = cluster.publish_suite([("hello", "2", 5000)], synchronizes_mirror=False)
        replica.wait_for_status("exported_generation", generation)
        for daemon in cluster.nodes:
            daemon.stop_process()
        replica.restore_backup(backup_directory)
        state_path = replica.export_directory / ".pkgswarm/state"
        content = bytearray(state_path.read_bytes())
        content[KEY_OFFSET] ^= 1
        state_path.write_bytes(content)
        replica.binary_path = cluster.binary_path
        replica.start_process()
        is_lost = try_wait_until(lambda: not (replica.export_directory / "pool/hello_2_all.deb").exists(), 15)
        return not is_lost, f"the export {'lacks' if is_lost else 'has'} the newest package"


run_check(check_promise)
