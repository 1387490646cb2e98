#!/usr/bin/env python3
"""The peer refuses a non-empty export directory that no peer created, also if it is filled after the start.

Trigger: a new replica has started on an empty directory, and is paused before its first generation. The operator fills
the directory with `rsync -a` from another export, and adds a file. Both peers are of the current version.
Expected: the operator's file stays. The control fills the directory before the start.
"""

from lib import IS_CONTROL

import signal
import time

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.process import run_command


def check_promise():
    with start_cluster() as cluster:
        upstream, copy_directory = cluster.spawn_exporter(name="upstream"), cluster.directory / "downstream/export"
        if not IS_CONTROL:
            downstream = cluster.spawn_exporter(name="downstream")
            wait_until(downstream.get_status, "downstream started")
            downstream.pause_process()
        cluster.write_file("pool/a_1_all.deb", b"a")
        upstream.wait_for_export(cluster.publish_archive())
        copy_directory.mkdir(parents=True, exist_ok=True)
        run_command("rsync", "-a", f"{upstream.export_directory}/", copy_directory)
        (copy_directory / "only-copy.iso").write_bytes(b"image")
        if IS_CONTROL:
            downstream = cluster.spawn_exporter(name="downstream")
        else:
            downstream.process.send_signal(signal.SIGCONT)

        def is_decided():
            return downstream.process.poll() is not None or any(map(downstream.get_status().get, ("exported_generation", "switch_error")))
        assert try_wait_until(is_decided, 60)
        time.sleep(3)
        copy_count = len(list(copy_directory.parent.rglob("only-copy.iso")))
        return copy_count == 1, f"copies of the operator's file: {copy_count}"


run_check(check_promise)
