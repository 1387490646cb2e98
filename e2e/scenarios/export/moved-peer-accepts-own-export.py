#!/usr/bin/env python3
"""A replica accepts its own export after a move that keeps the hard links to its state directory.

Trigger: SIGTERM arrives after an expired package has left the spare tree, and before it leaves the export.
Both directories are then moved with rsync -aH.
Expected: the replica starts and exports the next generation. The control stops it after the package has left the export.
"""
from lib import IS_CONTROL
import shutil
import time
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.process import run_command

PATH = "pool/z/expired_1_all.deb"
# A refresh visits these directories before that of PATH.
BASE = [(f"base{index}", "1", 100, f"pool/d{index}/base{index}_1_all.deb") for index in range(300)]


def count_links(path):
    try:
        return path.stat().st_nlink
    except FileNotFoundError:
        return 0


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite(BASE + [("expired", "1", 5000, PATH)])
        replica = cluster.start_exporter("--retained-generations", "8")
        replica.wait_for_status("exported_generation", cluster.compute_generation(1), 120)
        (cluster.archive_directory / PATH).unlink()
        exported_path, spare_path = replica.export_directory / PATH, replica.state_directory / "export-spare" / PATH
        # The 16th switch after the first starts a collection.
        for version in range(16):
            if not exported_path.exists():
                break
            generation = cluster.publish_suite(BASE + [("hello", str(version), 100)])
            if version < 15:
                replica.wait_for_status("exported_generation", generation, 60)
        deadline = time.monotonic() + 100
        while time.monotonic() < deadline and exported_path.exists():
            time.sleep(0.001)
            if not IS_CONTROL and count_links(exported_path) <= 2 and not spare_path.exists():
                break
        replica.stop_process()
        was_exported = exported_path.exists()
        directories, copy_directory = (replica.state_directory, replica.export_directory), cluster.directory / "moved"
        run_command("rsync", "-aH", *directories, copy_directory)
        for directory in directories:
            shutil.rmtree(directory)
            (copy_directory / directory.name).rename(directory)
        generation = cluster.publish_suite(BASE)
        replica.spawn_process()
        wait_until(lambda: replica.process.poll() is not None or replica.get_status(), "replica started or exited", 30)
        if replica.process.poll() is not None:
            return False, f"the replica exits: {replica.log_path.read_text().strip().splitlines()[-1]}"
        is_current = try_wait_until(lambda: replica.get_status()["exported_generation"] == generation, 60)
        return is_current, f"exports the next generation: {is_current}; the expired package was in the moved tree: {was_exported}"


run_check(check_promise)
