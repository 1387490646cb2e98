#!/usr/bin/env python3
"""The peer refuses a hard-link copy of its own export that has other files too.

Trigger: an export of version 0.2 is copied with `cp -al`, and the copy gets a file of the operator. The upgraded peer
gets the copy as its export directory. The control adds the file to the export itself, which the peer must still accept.
"""

from lib import IS_CONTROL

import os

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.process import run_command


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/a_1_all.deb", b"a")
        generation, binary_path = cluster.publish_archive(), cluster.binary_path
        cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        replica = cluster.spawn_exporter(name="replica")
        replica.wait_for_export(generation)
        replica.stop_process()
        if not IS_CONTROL:
            original_directory = replica.export_directory.rename(cluster.directory / "original")
            run_command("cp", "-al", original_directory, replica.export_directory)
        path = replica.export_directory / "image.iso"
        path.write_bytes(b"image")
        replica.binary_path = binary_path
        replica.spawn_process()
        try_wait_until(lambda: replica.process.poll() is not None or not path.exists(), 20)
        is_refused = replica.process.poll() is not None
        return (not is_refused if IS_CONTROL else is_refused and path.exists()), f"refused={is_refused} file exists={path.exists()}"


run_check(check_promise)
