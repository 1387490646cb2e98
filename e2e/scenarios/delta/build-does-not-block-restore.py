#!/usr/bin/env python3
"""The origin restores a corrupt copy from the archive, so a client gets the live file.

Trigger: after withdraw --undo, the origin builds that package's delta again. The script pauses the worker, which
stands for the minutes that a kernel's delta takes. Meanwhile the origin's copy of another live package turns out corrupt.
The archive has that package, and the swarm has no mirror. With --mirror, only a mirror has it.
Expected: a peer delivers it. In the control the worker is not paused, and has ended before the request.
"""
# variants: --mirror

from lib import IS_CONTROL

import contextlib
import hashlib
import os
import pathlib
import shutil
import signal
import sys

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.delta import DELTA_TIMEOUT_ARGUMENTS, list_worker_ids, publish_packages
from lib.httpclient import PipelinedClient
from lib.mirror import Mirror
from lib.package import build_version
from lib.process import start_thread


def pause_worker(origin):
    """Returns whether a delta worker of origin was stopped before it exited."""
    for worker_id in list_worker_ids(origin):
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            os.kill(worker_id, signal.SIGSTOP)
            while (state := pathlib.Path(f"/proc/{worker_id}/stat").read_text().rpartition(")")[2].split()[0]) not in "TZ":
                os.sched_yield()
            return state == "T"
    return False


def start_rebuild(origin, package_path):
    """Returns True once the worker is paused, or False if the delta is stored first, as it always is in the control."""
    origin.run_command("withdraw", package_path)
    undo_thread = start_thread(origin.run_command, "withdraw", "--undo", package_path)

    def get_build_state():
        if not IS_CONTROL and pause_worker(origin):
            return "paused"
        return not undo_thread.is_alive() and origin.get_status()["lost_file_count"] == 0 and "stored"

    build_state = wait_until(get_build_state, "the origin builds the delta again", 120)
    undo_thread.join()
    return build_state == "paused"


def check_promise():
    mirror = Mirror() if "--mirror" in sys.argv else None
    with start_cluster([mirror.url] if mirror else [], DELTA_TIMEOUT_ARGUMENTS) as cluster:
        origin = cluster.origin
        old_package, new_package = (build_version(cluster.directory, "kernel", version, 1_500_000, 700_000) for version in "12")
        other_package = build_version(cluster.directory, "other", "1", 100_000, 10)
        publish_packages(cluster, [old_package, other_package])
        result = publish_packages(cluster, [new_package, other_package])
        assert result["delta_count"] == 1, result
        peer = cluster.spawn_peer()
        peer.wait_for_generation(result["generation"])

        wait_until(lambda: start_rebuild(origin, new_package.archive_path) or IS_CONTROL, "the worker is paused", 120)
        if mirror:
            mirror.directory = cluster.directory / "mirror"
            mirror_path = mirror.directory / other_package.archive_path
            mirror_path.parent.mkdir(parents=True)
            shutil.move(cluster.archive_directory / other_package.archive_path, mirror_path)

        blob_path = origin.state_directory / "store/blobs" / other_package.sha256
        blob_path.write_bytes(b"?" + blob_path.read_bytes()[1:])
        # A peer could fall back to the mirror, so that variant asks the origin.
        address = cluster.origin.url.removeprefix("http://") if mirror else peer.http_address

        def is_delivered():
            _, content = PipelinedClient(address, [other_package.archive_path], 40).read_response()
            return hashlib.sha256(content).hexdigest() == other_package.sha256

        is_restored = try_wait_until(is_delivered, 45) if mirror else is_delivered()
        return is_restored, f"the live package arrived after the corruption of the origin's copy: {is_restored}"


run_check(check_promise)
