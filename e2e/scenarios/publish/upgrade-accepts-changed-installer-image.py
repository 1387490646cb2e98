#!/usr/bin/env python3
"""C4, O6: files that are neither listed nor named .deb, .udeb or .ddeb may change, also after an upgrade.

Trigger: release 0.2.0 published an unlisted installer image with the name netboot-x86_64.tar.gz, and replaced it.
The upgraded origin publishes the next image.
Control: its name is netboot.tar.gz.
Expected: the publish succeeds.
"""

from lib import IS_CONTROL

import os
import shutil

from lib.apt import write_suite
from lib.publish import restart_node, run_check, start_server_cluster, wait_until_voting

IMAGE_PATH = f"dists/stable/main/installer-amd64/current/images/netboot{'' if IS_CONTROL else '-x86_64'}.tar.gz"


def check_promise():
    with start_server_cluster(voter_count=1, binary_variable="PKGSWARM_0_2_BINARY") as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 1000)])
        for content in (b"first image", b"second image"):
            cluster.write_file(IMAGE_PATH, content)
            cluster.publish_once()
        cluster.binary_path.unlink()
        shutil.copy(os.environ["PKGSWARM_BINARY"], cluster.binary_path)
        for node in cluster.nodes:
            restart_node(node)
        for tracker in cluster.trackers:
            wait_until_voting(tracker)
        cluster.write_file(IMAGE_PATH, b"third image")
        result = cluster.attempt_publish()
        return result.returncode == 0, f"publish exited {result.returncode}: {' '.join(result.stderr.split())[-300:]}"


run_check(check_promise)
