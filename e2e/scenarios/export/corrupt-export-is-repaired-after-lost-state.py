#!/usr/bin/env python3
"""An exporting peer verifies its tree 30 s after each start, and a corrupt file leaves the tree.

Trigger: a bit flips in an exported package, and the replica starts with an empty state directory while the origin is down.
Expected: the corrupt file leaves the export within 40 s.
The control keeps the state directory.
"""

from lib import IS_CONTROL

import shutil

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present

PATH = "pool/example_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, 100_000))
        replica = cluster.spawn_exporter(name="replica")
        replica.wait_for_export(cluster.publish_archive())
        replica.stop_process()
        cluster.origin.kill_process()
        exported_path = replica.export_directory / PATH
        with open(exported_path, "r+b") as exported_file:
            exported_file.write(bytes([content[0] ^ 1]))
        if not IS_CONTROL:
            shutil.rmtree(replica.state_directory)
        replica.start_process(timeout_s=15)
        is_removed = try_wait_until(lambda: read_if_present(exported_path) in (content, None), 40)
        return is_removed, f"the corrupt file left the export within 40 s: {is_removed}"


run_check(check_promise)
