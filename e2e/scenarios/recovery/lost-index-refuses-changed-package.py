#!/usr/bin/env python3
"""New bytes at a live package path are refused, and so is an older Date.

Trigger: the origin and the trackers are restored to before the publish of hello 2. The connected amd64 peer has that head and
the amd64 section of its index. The archive has a rebuilt hello 2 with other bytes. With --older-date, it has returned to hello 1.
Expected: the publish is refused, or the peer's answer stays. In the control the peer has both architectures.
"""
# variants: --older-date
from lib import IS_CONTROL

import shutil
import sys

from lib.archive import MultiArchitectureArchive
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.process import format_output


def check_promise():
    with start_cluster() as cluster:
        archive = MultiArchitectureArchive(cluster.archive_directory)

        def publish_version(version):
            for architecture in archive.architectures:
                archive.add_package("hello", version, architecture)
            return cluster.publish_changes(archive)

        publish_version(1)
        backups = cluster.back_up_servers()
        archive_backup = shutil.copytree(cluster.archive_directory, cluster.directory / "archive-backup")
        peer = cluster.start_peer("--architecture", "amd64", *(("--architecture", "arm64") if IS_CONTROL else ()))
        peer.wait_for_generation(publish_version(2))
        path = "dists/stable/Release" if "--older-date" in sys.argv else "pool/main/hello/hello_2_amd64.deb"
        expected = peer.fetch_file(path)
        for server in cluster.servers:
            server.kill_process()
        if "--older-date" in sys.argv:
            shutil.rmtree(cluster.archive_directory)
            archive_backup.rename(cluster.archive_directory)
        else:
            archive.add_package("hello", 2, seed="rebuilt")
            archive.write_suite()
        cluster.restore_servers(backups)
        peer.wait_for_status("tracker_connected", True)
        result = cluster.try_publish()
        has_changed = not result.returncode and try_wait_until(
            lambda: (response := peer.fetch_response(path))[0] == 200 and response[1] != expected, 15)
        return not has_changed, f"the peer serves other bytes at {path}: {has_changed}; publish: {format_output(result, 350)}"


run_check(check_promise)
