#!/usr/bin/env python3
"""E4, E6, O6: a replica continues with its own export after the loss of its state directory.

Trigger: version 0.2 exports 40 generations, each of which retires a package. The state directory is lost, and the
current version starts.
Expected: it accepts the export, as version 0.2 does in the control.
"""

from lib import IS_CONTROL

import os
import shutil

from lib.cluster import generate_content, start_cluster
from lib.store import becomes_true, run_check, start_replica, stop_process, wait_for_export


def check_promise():
    with start_cluster() as cluster:
        binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        replica = start_replica(cluster, "replica")
        for version in range(1, 41):
            (cluster.archive_directory / f"pool/a_{version - 1}_all.deb").unlink(missing_ok=True)
            cluster.write_file(f"pool/a_{version}_all.deb", generate_content(version, 5000))
            generation = cluster.publish_archive()
            wait_for_export(replica, generation)
        stop_process(replica)
        shutil.rmtree(replica.state_directory)
        if not IS_CONTROL:
            replica.binary_path = binary_path
        replica.start_process()
        assert becomes_true(lambda: replica.process.poll() is not None
                            or replica.get_status().get("exported_generation") == generation, 60)
        if replica.process.poll() is None:
            return True, "the replica accepted its export"
        return False, f"the replica refused its export: {replica.log_path.read_text().splitlines()[-1]}"


run_check(check_promise)
