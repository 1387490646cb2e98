#!/usr/bin/env python3
"""A nonzero exported_generation means a complete export, and a lost tree is linked again within seconds.

Trigger: `rm -rf EXPORT/*`, which leaves the hidden directory .pkgswarm.
Expected: within 50 s the files are back, or exported_generation is 0.
The control deletes the whole directory.
"""

from lib import IS_CONTROL

import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.disk import remove_tree


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/a_1_all.deb", b"a")
        replica = cluster.spawn_exporter(name="replica")
        replica.wait_for_export(cluster.publish_archive())
        time.sleep(3)
        remove_tree(replica.export_directory if IS_CONTROL else replica.export_directory / "pool")
        path = replica.export_directory / "pool/a_1_all.deb"
        try_wait_until(path.exists, 50, 0.5)
        generation = replica.get_status().get("exported_generation")
        return path.exists() or not generation, f"exported_generation is {generation}; the package is exported: {path.exists()}"


run_check(check_promise)
