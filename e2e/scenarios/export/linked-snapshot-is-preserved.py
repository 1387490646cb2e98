#!/usr/bin/env python3
"""The peer refuses a hard-link copy of its own export that has other files too.

Trigger: an export of version 0.2 is copied with `cp -al`, and the copy gets a file of the operator. One publish
later, the upgraded peer gets the copy as its export directory.
Expected: the peer refuses to start, and the operator's file stays.
The control omits that publish.
"""

from lib import IS_CONTROL

import os

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.process import run_command


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/a_1_all.deb", b"a")
        cluster.write_file("project/trace", b"1")
        generation, binary_path = cluster.publish_archive(), cluster.binary_path
        cluster.binary_path = os.environ["PKGSWARM_0_2_BINARY"]
        replica = cluster.spawn_exporter(name="replica")
        cluster.binary_path = binary_path
        replica.wait_for_export(generation)
        copy_directory = replica.export_directory.with_name("snapshot")
        run_command("cp", "-al", replica.export_directory, copy_directory)
        (copy_directory / "only-copy.iso").write_bytes(b"image")
        if not IS_CONTROL:
            cluster.write_file("project/trace", b"2")
            replica.wait_for_export(cluster.publish_archive())
        replica.stop_process()
        replica.binary_path, replica.arguments = binary_path, (*replica.arguments[:-1], copy_directory)
        replica.spawn_process()

        def count_copies():
            return len(list(copy_directory.parent.rglob("only-copy.iso")))
        try_wait_until(lambda: replica.process.poll() is not None or count_copies() == 0, 20)
        is_refused = replica.process.poll() is not None
        return is_refused and count_copies() == 1, f"snapshot refused: {is_refused}; copies of the operator's file: {count_copies()}"


run_check(check_promise)
