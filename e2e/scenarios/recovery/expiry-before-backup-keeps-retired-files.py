#!/usr/bin/env python3
"""PUB10, recovery.md 4: the backup's retired files end only "if a withdrawal has expired since the backup".

Trigger: default settings. The withdrawal of a package that is past retention expires, and the servers are then backed up whole. One more
publish follows, and the origin and the trackers are restored. An amd64 peer supplies the newest head, but not the arm64 section.
Expected: the origin serves the backup's retired packages, which its store has. The control has no expiry.
With --whole-index, the peer has both sections, and lacks only the retired lists.
"""
# variants: --whole-index
from lib import IS_CONTROL

import sys

from lib.archive import MultiArchitectureArchive
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster() as cluster:
        origin, archive, paths = cluster.origin, MultiArchitectureArchive(cluster.archive_directory), []

        def publish_version(version):
            for path in list(archive.packages):
                archive.remove_package(path)
            paths.append([archive.add_package("hello", version, architecture) for architecture in archive.architectures])
            return cluster.publish_changes(archive)

        content_hash = archive.hashes[archive.add_package("harmful", 1)]
        cluster.publish_changes(archive)
        origin.run_command("withdraw", content_hash)
        for version in range(32):
            publish_version(version)
        if not IS_CONTROL:
            wait_until(lambda: origin.try_command("withdraw", "--expire", content_hash).returncode == 0, "the withdrawal has expired")
        for server in cluster.servers:
            server.stop_process()
        backups = {server: server.create_backup(f"{server.name}-backup") for server in cluster.servers}
        cluster.start_servers()
        peer = cluster.start_peer("--architecture", "amd64", *(("--architecture", "arm64") if "--whole-index" in sys.argv else ()))
        peer.wait_for_generation(publish_version(32))
        cluster.restore_servers(backups)
        peer.wait_for_status("tracker_connected", True)
        report = wait_until(cluster.publish_once, "publish after the restore", 60)
        retired_paths = [path for version_paths in paths[12:32] for path in version_paths]
        try_wait_until(lambda: origin.fetch_response(retired_paths[-3])[0] == 200, 40)
        lost_paths = [path for path in retired_paths if origin.fetch_response(path)[0] != 200]
        return not lost_paths, (f"of {len(retired_paths)} retained packages of the backup, the origin denies: expected 0, actual {len(lost_paths)}; "
                                f"warnings: {report.get('warnings')}")


run_check(check_promise)
