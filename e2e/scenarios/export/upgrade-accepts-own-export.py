#!/usr/bin/env python3
"""A replica continues with its own export after the loss of its state directory.

Trigger: version 0.2 exports 40 generations, each of which retires a package. The state directory is lost, and the
current version starts.
Expected: it accepts the export, as version 0.2 does in the control.
"""

from lib import IS_CONTROL

import os
import shutil

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        replica = cluster.spawn_exporter(name="replica")
        for version in range(1, 41):
            (cluster.archive_directory / f"pool/a_{version - 1}_all.deb").unlink(missing_ok=True)
            cluster.write_file(f"pool/a_{version}_all.deb", generate_content(version, 5000))
            generation = cluster.publish_archive()
            replica.wait_for_export(generation)
        replica.stop_process()
        shutil.rmtree(replica.state_directory)
        if not IS_CONTROL:
            replica.binary_path = binary_path
        replica.spawn_process()
        assert try_wait_until(lambda: replica.process.poll() is not None
                            or replica.get_status().get("exported_generation") == generation, 60)
        if replica.process.poll() is None:
            return True, "the replica accepted its export"
        return False, f"the replica refused its export: {replica.log_path.read_text().splitlines()[-1]}"


run_check(check_promise)
