#!/usr/bin/env python3
"""A publish writes the archive's state after its objects, and a peer that reaches only mirrors follows it.

Trigger: the archive's file system loses power just after a publish. The mirror synchronizes before the origin runs again.
With --withdraw, the power loss follows a withdrawal instead.
Expected: .pkgswarm/ is unchanged, and a new peer gets the generation from the mirror. The control only kills the origin.
"""
# variants: --withdraw
from lib import IS_CONTROL
import sys
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.disk import Disk
from lib.process import run_command


def read_metadata(archive_directory):
    return {path: path.read_bytes() for path in (archive_directory / ".pkgswarm").rglob("*") if path.is_file()}


def check_promise():
    with create_cluster() as cluster:
        with Disk(cluster.directory / "disk", 64 << 20) as disk:
            cluster.archive_directory = disk.mount_directory / "archive"
            cluster.start_servers(origin_arguments=("--delta-threads", "0"))
            for version in "12":
                cluster.write_archive([("hello", version, 600_000), ("other", "1", 5000)])
                run_command("sync", "-f", disk.mount_directory)
                generation = cluster.publish_suite(synchronizes_mirror=False)
            if "--withdraw" in sys.argv:
                run_command("sync", "-f", disk.mount_directory)
                cluster.origin.run_command("withdraw", "pool/other_1_all.deb")
            else:
                # The fsync of another file commits the renames, but not the contents of new files.
                run_command("dd", "if=/dev/zero", f"of={disk.mount_directory}/unrelated", "count=1", "conv=fsync")
            expected_files = read_metadata(cluster.archive_directory)
            if IS_CONTROL:
                cluster.origin.kill_process()
            else:
                disk.cut_power(cluster.origin)
            for tracker in cluster.trackers:
                tracker.kill_process()
            actual_files = read_metadata(cluster.archive_directory)
            damaged_count = sum(actual_files.get(path) != content for path, content in expected_files.items())
            cluster.synchronize_mirror()
            peer = cluster.start_peer()
            has_generation = try_wait_until(lambda: peer.get_status()["generation"] == generation, 40)
            return has_generation and not damaged_count, (
                f"{damaged_count} of {len(expected_files)} files in .pkgswarm are lost or damaged; "
                f"the peer has generation {peer.get_status()['generation']} of {generation}")


run_check(check_promise)
