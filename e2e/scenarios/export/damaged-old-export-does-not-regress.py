#!/usr/bin/env python3
"""After a state restore, the export keeps its later generation.

Trigger: a replica of 4d16dda gets an old state directory, a bit flips in the exported .pkgswarm/state, and the replica
is upgraded while no server runs.
With --signing-key, the bit is in the certificate's key, and a key rotation follows the backup.
Expected: the export keeps the newest package. The control flips no bit.
"""
# variants: --signing-key

from lib import IS_CONTROL

import os
import shutil
import sys

from lib.archive import generate_content
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.process import run_command

IS_KEY_DAMAGED = "--signing-key" in sys.argv
# This offset is within the key for any length of the two serial numbers that precede it.
DAMAGE_OFFSET = 30 if IS_KEY_DAMAGED else -1


def check_promise():
    with start_cluster() as cluster:
        current_binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        replica, backup_directory = cluster.spawn_exporter(name="replica"), cluster.directory / "backup"
        cluster.binary_path = current_binary_path
        for version in range(1, 4):
            shutil.rmtree(cluster.archive_directory / "pool", ignore_errors=True)
            live_path = f"pool/example_{version}_all.deb"
            cluster.write_file(live_path, generate_content(live_path, 600_000))
            replica.wait_for_export(cluster.publish_archive())
            if version == 1:
                replica.stop_process()
                run_command("cp", "-a", replica.state_directory, backup_directory)
                replica.spawn_process()
            if version == 1 and IS_KEY_DAMAGED:
                cluster.origin.stop_process()
                cluster.origin.run_command("rotate-key", "--offline", "--root-key", cluster.root_key_path)
                cluster.origin.spawn_process()
        for node in [replica, cluster.origin, *cluster.trackers]:
            node.stop_process()
        shutil.rmtree(replica.state_directory)
        backup_directory.rename(replica.state_directory)
        if not IS_CONTROL:
            state_path = replica.export_directory / ".pkgswarm/state"
            content = bytearray(state_path.read_bytes())
            content[DAMAGE_OFFSET] ^= 1
            state_path.write_bytes(content)
        replica.binary_path = current_binary_path
        replica.spawn_process()
        wait_until(lambda: "is checking" not in replica.get_status().get("replica_error", ""), "first refresh")
        is_lost = try_wait_until(lambda: not (replica.export_directory / live_path).exists(), 15)
        return not is_lost, f"the export {'lacks' if is_lost else 'has'} the newest package"


run_check(check_promise)
