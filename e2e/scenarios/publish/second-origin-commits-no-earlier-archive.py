#!/usr/bin/env python3
"""A publish does not replace an acknowledged generation with an earlier state of the same archive.

Trigger: an origin has read the archive, and pauses before its commit. The archive changes, a second origin publishes it,
and the first one resumes. In the control the archive does not change.
Expected: the newest generation has the archive's content.
"""
from lib import IS_CONTROL
import os
import signal
import subprocess
import time
from lib.check import run_check, wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.network import allocate_address
from lib.node import Node


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--log-level", "debug"))
        first, second = cluster.origin, Node(cluster, "second", "origin", allocate_address())
        path = cluster.archive_directory / "README"
        cluster.archive_directory.mkdir()
        path.write_text("1")
        cluster.publish_suite()
        second.restore_backup(first.create_backup("backup", BACKUP_FILE_NAMES))
        second.start_process().run_command("publish", cluster.archive_directory)
        path.write_text("2")
        # Its import leaves the time to pause the trackers.
        path.with_name("large").touch()
        os.truncate(path.with_name("large"), 1 << 30)

        def wait_for_stage(stage):
            wait_until(lambda: first.log_path.read_text().count(f"stage={stage}") == 2, f"the publish is {stage}", 60)

        def signal_trackers(signal_number):
            for tracker in cluster.trackers:
                tracker.process.send_signal(signal_number)

        command = [first.binary_path, "publish", "--state-directory", first.state_directory, cluster.archive_directory]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as publish:
            wait_for_stage("scanning")
            signal_trackers(signal.SIGSTOP)
            wait_for_stage("comparing")
            first.pause_process()
            signal_trackers(signal.SIGCONT)
            time.sleep(0.5)
            path.with_name("large").unlink()
            path.write_text("2" if IS_CONTROL else "3")
            second.run_command("publish", cluster.archive_directory)
            first.process.send_signal(signal.SIGCONT)
        first.wait_for_status("synchronized", True)
        response = cluster.start_peer().fetch_response("README")
        return response == (200, path.read_bytes()), (
            f"the first publish exits {publish.returncode}; the archive has {path.read_bytes()}, and a peer answers {response}")


run_check(check_promise)
