#!/usr/bin/env python3
"""Every node deletes withdrawn content.

Trigger: a replica of version 0.2 has exported a package that is now retired, and a `cp -al` backup of the export
exists elsewhere. The replica loses its state directory and is upgraded. The package is then withdrawn.
Expected: no file beside or in the export has the content. The control keeps the state directory.
"""

from lib import IS_CONTROL

import os
import shutil

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.process import run_command

PATH = "pool/a_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_0_2_BINARY"]
        replica = cluster.spawn_exporter(name="replica")
        content = cluster.write_file(PATH, generate_content(1, 5000))
        replica.wait_for_export(cluster.publish_archive())
        (cluster.archive_directory / PATH).unlink()
        cluster.write_file("pool/a_2_all.deb", generate_content(2, 5000))
        generation = cluster.publish_archive()
        replica.wait_for_export(generation)
        replica.stop_process()
        run_command("cp", "-al", replica.export_directory, cluster.directory / "backup")
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory)
        replica.binary_path = binary_path
        replica.spawn_process()
        replica.wait_for_export(generation)
        cluster.origin.run_command("withdraw", "--reason", "malware", PATH)
        parent = replica.export_directory.parent

        def list_copies():
            return [str(path.relative_to(parent)) for path in parent.rglob("*") if path.is_file() and read_if_present(path) == content]
        return try_wait_until(lambda: not list_copies(), 30, 0.5), f"copies of the withdrawn package: {list_copies()}"


run_check(check_promise)
