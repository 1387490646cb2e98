#!/usr/bin/env python3
"""A reader of the export does not stop the replica.

Trigger: a copy job runs under `flock --shared EXPORT`, as a user who may only read the export.
Expected: the replica exports the next generations. The control runs the job without the lock.
"""

from lib import IS_CONTROL

import subprocess
import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        cluster.directory.chmod(0o755)
        cluster.write_file("trace", b"0")
        replica = cluster.spawn_exporter(name="replica")
        replica.export_directory.parent.chmod(0o755)
        replica.wait_for_export(cluster.publish_archive())
        lock_command = [] if IS_CONTROL else ["flock", "--shared", replica.export_directory]
        job = subprocess.Popen([*lock_command, "sleep", "600"], user=65534, group=65534, extra_groups=[], cwd="/")
        for counter in range(1, 5):
            time.sleep(1)
            assert job.poll() is None
            cluster.write_file("trace", str(counter).encode())
            generation = cluster.publish_archive()
            if not try_wait_until(lambda: replica.get_status().get("exported_generation") == generation, 30):
                return False, f"generation {generation} is not exported: {replica.get_status().get('switch_error')}"
        return True, "every generation is exported"


run_check(check_promise)
