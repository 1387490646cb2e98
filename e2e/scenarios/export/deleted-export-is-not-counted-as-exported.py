#!/usr/bin/env python3
"""A nonzero exported_generation means a complete export.

Trigger: the export directory is deleted while the replica runs, once before a status request and once without one.
Expected: the status never names a missing export, and the export returns. The control deletes nothing.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present, remove_tree


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file("pool/a_1_all.deb", b"a")
        replica = cluster.spawn_exporter(name="replica")
        generation, path = cluster.publish_archive(), replica.export_directory / "pool/a_1_all.deb"
        for requests_status in (True, False):
            replica.wait_for_export(generation)
            time.sleep(2)
            if not IS_CONTROL:
                remove_tree(replica.export_directory)
            if requests_status and replica.get_status()["exported_generation"] and not path.exists():
                return False, "the status names a deleted export"
            if not try_wait_until(lambda: read_if_present(path) == content, 30):
                return False, "the export did not return"
        return True, "the export returned twice"


run_check(check_promise)
