#!/usr/bin/env python3
"""EXP1, BR6, mirror-operator.md: a mounted directory in the export is moved aside, and does not stop the peer.

Trigger: the operator bind-mounts a copy of dists/ over that directory. With --pool, the mount is pool/ of an rsync mirror,
which already has the next package.
Expected: the next generation is exported. The control copies the files instead of mounting them.
"""
# variants: --pool
from lib import IS_CONTROL

import sys

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.process import run_command

DIRECTORY_NAME = "pool" if "--pool" in sys.argv else "dists"


def check_promise():
    with start_cluster() as cluster:
        exporter = cluster.start_exporter(name="mirror")
        exporter.wait_for_export(cluster.publish_suite([("hello", "1", 5000)]))
        copy_directory, mount_point = cluster.directory / "copy", exporter.export_directory / DIRECTORY_NAME
        run_command("cp", "-a", mount_point, copy_directory)
        cluster.write_archive([("hello", "2", 5000)])
        if DIRECTORY_NAME == "pool":
            run_command("cp", cluster.archive_directory / "pool/hello_2_all.deb", copy_directory)
        if IS_CONTROL:
            run_command("cp", "-a", "--remove-destination", f"{copy_directory}/.", mount_point)
        else:
            run_command("mount", "--bind", copy_directory, mount_point)
        generation = cluster.publish_suite()

        def wait_for_export():
            return try_wait_until(lambda: exporter.get_status().get("exported_generation") == generation, 20, 0.5)

        if wait_for_export():
            return True, "the generation is exported"
        exporter.restart_process()
        return False, f"not exported; after a restart: {wait_for_export()}; switch_error: {exporter.get_status().get('switch_error')}"


run_check(check_promise)
