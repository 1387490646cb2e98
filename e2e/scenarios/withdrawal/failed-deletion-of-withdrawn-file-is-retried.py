#!/usr/bin/env python3
"""Every node deletes withdrawn content, and it leaves the export without a publish.

Trigger: the replica's blob directory is read-only for a moment while the withdrawal arrives.
Expected: both copies are deleted within 20 s after that, which is 20 poll intervals. With --control it stays writable.
"""

from lib import IS_CONTROL

import contextlib
import time

from lib.archive import generate_content
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.process import run_command

PATH = "pool/main/example_1_amd64.deb"


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, 10_000))
        cluster.write_file("pool/main/other_1_amd64.deb", generate_content("other", 10_000))
        replica = cluster.spawn_exporter("--poll-interval", "1s", name="replica")
        replica.wait_for_export(cluster.publish_archive())
        copy_paths = {"store": replica.format_blob_path(content), "export": replica.export_directory / PATH}

        with contextlib.ExitStack() as mounts:
            for path in [] if IS_CONTROL else [copy_paths["store"]]:
                run_command("mount", "--bind", "-o", "ro", path.parent, path.parent)
                mounts.callback(run_command, "umount", "--lazy", path.parent)
            cluster.origin.run_command("withdraw", PATH)
            wait_until(lambda: replica.fetch_response(PATH, timeout_s=60)[0] == 404, "the replica refuses the file")
            time.sleep(1)

        def list_copies():
            return [name for name, path in copy_paths.items() if path.exists()]

        return try_wait_until(lambda: not list_copies(), 20), f"remaining copies of the withdrawn file: {list_copies()}"


run_check(check_promise)
