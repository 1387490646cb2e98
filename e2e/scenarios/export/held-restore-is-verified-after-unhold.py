#!/usr/bin/env python3
"""An export that is ahead of a held peer keeps its generation. "verify" removes its corrupt files.

Trigger: the state directory is replaced with a backup that was made on hold. A bit flips in an exported retired package
that the origin no longer retains. With --hash-list it flips in a piece hash list, and with --state in .pkgswarm/state.
Expected: "verify" fails and names "unhold". Before and after that command, the export lacks the corrupt bytes and has every intact package.
The control flips the bit in a retired package that the origin retains.
"""
# variants: --hash-list --state

from lib import IS_CONTROL

import shutil
import sys

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.disk import read_if_present
from lib.process import run_command


def select_corrupt_path(export_directory):
    if IS_CONTROL:
        return export_directory / "pool/example_4_all.deb"
    if "--state" in sys.argv:
        return export_directory / ".pkgswarm/state"
    if "--hash-list" in sys.argv:
        hash_list = next(export_directory.parent.glob("state/store/blobs/*.pieces")).read_bytes()
        return next(path for path in export_directory.glob(".pkgswarm/objects/*/*") if path.read_bytes() == hash_list)
    return export_directory / "pool/example_1_all.deb"


def check_promise():
    with start_cluster() as cluster:
        cluster.origin.stop_process()
        cluster.origin.arguments += ("--retained-generations", "2")  # The defaults are 28 here and 32 on a peer.
        cluster.origin.spawn_process()
        replica, backup_directory = cluster.spawn_exporter(name="replica"), cluster.directory / "backup"
        for version in range(1, 6):
            shutil.rmtree(cluster.archive_directory / "pool", ignore_errors=True)
            live_path = f"pool/example_{version}_all.deb"
            cluster.write_file(live_path, generate_content(live_path, 600_000))
            replica.wait_for_export(cluster.publish_archive())
            if version == 1:
                replica.run_command("hold")
                replica.stop_process()
                run_command("cp", "-a", replica.state_directory, backup_directory)
                replica.start_process(timeout_s=15)
                replica.run_command("unhold")
        replica.stop_process()
        corrupt_path = select_corrupt_path(replica.export_directory)
        shutil.rmtree(replica.state_directory)
        backup_directory.rename(replica.state_directory)
        corrupt_content = bytearray(corrupt_path.read_bytes())
        corrupt_content[-1] ^= 1
        corrupt_path.write_bytes(corrupt_content)
        intact_paths = set(replica.export_directory.glob("pool/*")) - {corrupt_path}
        replica.spawn_process()
        wait_until(lambda: "is checking" not in replica.get_status().get("replica_error", ""), "first refresh")
        result = replica.try_command("verify")
        is_refused = result.returncode == 1 and "unhold" in result.stderr and (replica.export_directory / live_path).exists()
        is_corrupt_on_hold = read_if_present(corrupt_path) == corrupt_content
        lost_names = sorted(path.name for path in intact_paths if not path.exists())
        replica.run_command("unhold")
        replica.wait_for_export(cluster.compute_generation(5))
        is_corrupt = read_if_present(corrupt_path) == corrupt_content
        has_newest_package = (replica.export_directory / live_path).exists()
        return is_refused and has_newest_package and not (is_corrupt_on_hold or lost_names or is_corrupt), (
            f"verify: {result.stderr.strip()}; on hold: corrupt file {is_corrupt_on_hold}, lost packages {lost_names}; "
            f"exported after unhold: corrupt file {is_corrupt}, newest package {has_newest_package}")


run_check(check_promise)
