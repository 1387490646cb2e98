#!/usr/bin/env python3
"""Files that are neither listed nor named .deb, .udeb or .ddeb may change, also after an upgrade.

Trigger: release 0.2.0 published an unlisted installer image with the name netboot-x86_64.tar.gz, and replaced it.
The upgraded origin publishes the next image.
Control: its name is netboot.tar.gz.
Expected: the publish succeeds.
"""

from lib import IS_CONTROL

import os

from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster

IMAGE_PATH = f"dists/stable/main/installer-amd64/current/images/netboot{'' if IS_CONTROL else '-x86_64'}.tar.gz"


def check_promise():
    with start_cluster(tracker_count=1, binary_path=os.environ["PKGSWARM_0_2_BINARY"]) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 1000)])
        for content in (b"first image", b"second image"):
            cluster.write_file(IMAGE_PATH, content)
            cluster.publish_once()
        cluster.upgrade_nodes()
        cluster.write_file(IMAGE_PATH, b"third image")
        result = cluster.try_publish()
        return result.returncode == 0, f"publish exited {result.returncode}: {' '.join(result.stderr.split())[-300:]}"


run_check(check_promise)
