#!/usr/bin/env python3
"""R7: every node deletes withdrawn content.

Trigger: a replica of version 0.2 has exported a package that is now retired, and a `cp -al` backup of the export
exists elsewhere. The replica loses its state directory and is upgraded. The package is then withdrawn.
Expected: no file beside or in the export has the content. The control keeps the state directory.
"""

from lib import IS_CONTROL

import os
import shutil

from lib.cluster import generate_content, run_command, start_cluster
from lib.store import becomes_true, read_if_present, run_check, start_replica, stop_process, wait_for_export

PATH = "pool/a_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        replica = start_replica(cluster, "replica")
        content = cluster.write_file(PATH, generate_content(1, 5000))
        wait_for_export(replica, cluster.publish_archive())
        (cluster.archive_directory / PATH).unlink()
        cluster.write_file("pool/a_2_all.deb", generate_content(2, 5000))
        generation = cluster.publish_archive()
        wait_for_export(replica, generation)
        stop_process(replica)
        run_command("cp", "-al", replica.export_directory, cluster.directory / "backup")
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory)
        replica.binary_path = binary_path
        replica.start_process()
        wait_for_export(replica, generation)
        cluster.origin.run_command("withdraw", "--reason", "malware", PATH)
        parent = replica.export_directory.parent

        def list_copies():
            return [str(path.relative_to(parent)) for path in parent.rglob("*") if path.is_file() and read_if_present(path) == content]
        return becomes_true(lambda: not list_copies(), 30, 0.5), f"copies of the withdrawn package: {list_copies()}"


run_check(check_promise)
