#!/usr/bin/env python3
"""An export of version 0.2 keeps working after the upgrade, which also repairs a truncated file in it.

Trigger: the upgrade. With --lost-state the state directory is lost too. With --moved it is copied with the export.
Expected: the replica starts, repairs the file, and exports the next generation.
The control uses this release from the start.
"""
# variants: --lost-state --moved

import os
import shutil
import sys

from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.process import run_command

PATH = "pool/a_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, generate_content(1, 100_000))
        generation = cluster.publish_archive()
        binary_path = cluster.binary_path
        if not IS_CONTROL:
            cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        replica = cluster.spawn_exporter(name="replica")
        replica.wait_for_export(generation)
        replica.stop_process()
        cluster.binary_path = replica.binary_path = binary_path
        (replica.export_directory / PATH).unlink()
        (replica.export_directory / PATH).write_bytes(content[:4096])
        if "--lost-state" in sys.argv:
            shutil.rmtree(replica.state_directory)
        if "--moved" in sys.argv:
            earlier_directory = (cluster.directory / "replica").rename(cluster.directory / "earlier")
            run_command("cp", "-a", earlier_directory, cluster.directory / "replica")
        replica.spawn_process()
        is_repaired = try_wait_until(lambda: read_if_present(replica.export_directory / PATH) == content, 60)
        cluster.write_file("pool/b_1_all.deb", b"b")
        generation = cluster.publish_archive()
        has_advanced = try_wait_until(lambda: replica.get_status().get("exported_generation") == generation, 60)
        return is_repaired and has_advanced, f"repaired={is_repaired} advanced={has_advanced}"


run_check(check_promise)
