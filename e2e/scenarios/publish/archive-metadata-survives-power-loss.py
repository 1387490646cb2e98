#!/usr/bin/env python3
"""C7, N6: a publish writes the archive's state after its objects, and a peer that reaches only mirrors follows it.

Trigger: the archive's file system loses power just after a publish. The mirror synchronizes before the origin runs again.
With --withdraw, the power loss follows a withdrawal instead.
Expected: .pkgswarm/ is unchanged, and a new peer gets the generation from the mirror. The control only kills the origin.
"""
# variants: --withdraw
from lib import IS_CONTROL
import sys
from lib.cluster import run_command
from lib.operations import is_reached, run_scenario
from lib.store import Disk


def read_metadata(archive_directory):
    return {path: path.read_bytes() for path in (archive_directory / ".pkgswarm").rglob("*") if path.is_file()}


def check_promise(swarm):
    with Disk(swarm.directory / "disk", 64 << 20) as disk:
        swarm.archive_directory = disk.mount_directory / "archive"
        swarm.start_servers(origin_arguments=("--delta-threads", "0"))
        for version in "12":
            swarm.write_archive([("hello", version, 600_000), ("other", "1", 5000)])
            run_command("sync", "-f", disk.mount_directory)
            generation = swarm.publish_archive(synchronizes_mirror=False)
        if "--withdraw" in sys.argv:
            run_command("sync", "-f", disk.mount_directory)
            swarm.origin.run_command("withdraw", "pool/other_1_all.deb")
        else:
            # The fsync of another file commits the renames, but not the contents of new files.
            run_command("dd", "if=/dev/zero", f"of={disk.mount_directory}/unrelated", "count=1", "conv=fsync")
        expected_files = read_metadata(swarm.archive_directory)
        if IS_CONTROL:
            swarm.origin.kill_process()
        else:
            disk.cut_power(swarm.origin)
        for tracker in swarm.trackers:
            tracker.kill_process()
        actual_files = read_metadata(swarm.archive_directory)
        damaged_count = sum(actual_files.get(path) != content for path, content in expected_files.items())
        swarm.synchronize_mirror()
        peer = swarm.start_peer()
        has_generation = is_reached(lambda: peer.get_status()["generation"] == generation, 40)
        return has_generation and not damaged_count, (
            f"{damaged_count} of {len(expected_files)} files in .pkgswarm are lost or damaged; "
            f"the peer has generation {peer.get_status()['generation']} of {generation}")


run_scenario(check_promise)
