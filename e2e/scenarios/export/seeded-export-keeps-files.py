#!/usr/bin/env python3
"""E3: the peer refuses a non-empty export directory that no peer created, also if it is filled after the start.

Trigger: a new replica has started on an empty directory, and is paused before its first generation. The operator fills
the directory with `rsync -a` from another export, and adds a file. Both peers are of the current version.
Expected: the operator's file stays. The control fills the directory before the start.
"""

from lib import IS_CONTROL

import signal
import time

from lib.cluster import run_command, start_cluster, wait_until
from lib.store import becomes_true, run_check, start_replica, wait_for_export


def check_promise():
    with start_cluster() as cluster:
        upstream, copy_directory = start_replica(cluster, "upstream"), cluster.directory / "downstream/export"
        if not IS_CONTROL:
            downstream = start_replica(cluster, "downstream")
            wait_until(downstream.get_status, "downstream started")
            downstream.process.send_signal(signal.SIGSTOP)
        cluster.write_file("pool/a_1_all.deb", b"a")
        wait_for_export(upstream, cluster.publish_archive())
        copy_directory.mkdir(parents=True, exist_ok=True)
        run_command("rsync", "-a", f"{upstream.export_directory}/", copy_directory)
        (copy_directory / "only-copy.iso").write_bytes(b"image")
        if IS_CONTROL:
            downstream = start_replica(cluster, "downstream")
        else:
            downstream.process.send_signal(signal.SIGCONT)

        def is_decided():
            return downstream.process.poll() is not None or any(map(downstream.get_status().get, ("exported_generation", "switch_error")))
        assert becomes_true(is_decided, 60)
        time.sleep(3)
        copy_count = len(list(copy_directory.parent.rglob("only-copy.iso")))
        return copy_count == 1, f"copies of the operator's file: {copy_count}"


run_check(check_promise)
