#!/usr/bin/env python3
"""SIGTERM stops the origin cleanly, and a repeated publish completes the interrupted one.

Trigger: the archive's file system stops answering while a publish writes .pkgswarm/state.
With --restart, it stops while a restarted origin reads that file.
With --frozen, it is frozen before the publish, so that the kernel does not interrupt the write for any signal.
Expected: the origin exits with code 0 after SIGTERM. The control keeps the archive available.
"""
# variants: --restart --frozen
from lib import IS_CONTROL
import concurrent.futures
import contextlib
import sys
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.disk import Disk, block_opens
from lib.process import run_command
from lib.protocol import parse_state

TIMEOUT_S = 25 if "--frozen" in sys.argv else 50


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0", "--log-level", "debug"))
        origin, state_path = cluster.origin, cluster.archive_directory / ".pkgswarm/state"
        with Disk(cluster.archive_directory, 16 << 20):
            cluster.publish_suite([("hello", "1", 5000)])
            cluster.write_archive([("hello", "2", 5000)])
            with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as faults:
                if IS_CONTROL:
                    cluster.publish_suite()
                elif "--frozen" in sys.argv:
                    run_command("fsfreeze", "--freeze", cluster.archive_directory)
                    faults.callback(run_command, "fsfreeze", "--unfreeze", cluster.archive_directory)
                    executor.submit(origin.try_command, "publish", cluster.archive_directory)
                    wait_until(lambda: origin.log_path.read_text().count("writing .pkgswarm") == 2, "the publish writes", 60)
                elif "--restart" in sys.argv:
                    origin.stop_process()
                    is_blocked = faults.enter_context(block_opens(state_path))
                    origin.start_process()
                    wait_until(is_blocked, "the origin reads the state", 60)
                else:
                    state_path.with_suffix(".tmp").touch()
                    is_blocked = faults.enter_context(block_opens(state_path.with_suffix(".tmp")))
                    executor.submit(origin.try_command, "publish", cluster.archive_directory)
                    wait_until(is_blocked, "the publish writes the state", 60)
                origin.process.terminate()
                try_wait_until(lambda: origin.process.poll() is not None, TIMEOUT_S)
                exit_code = origin.process.poll()
            if exit_code != 0:
                return False, f"the origin's exit code {TIMEOUT_S} s after SIGTERM: {exit_code}"
            origin.start_process()
            generation = cluster.publish_suite()
            archived_generation = parse_state(state_path.read_bytes())["generation"]
            return archived_generation == generation, (
                f"the origin exited 0; after the publish of generation {generation}, the archive has {archived_generation}")


run_check(check_promise)
