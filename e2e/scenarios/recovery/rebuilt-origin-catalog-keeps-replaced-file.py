#!/usr/bin/env python3
"""The origin serves retired files for 28 generations.

Trigger: a generation replaces an installer image. The origin then rebuilds a damaged catalog.db; its store is intact.
Control: the origin only restarts.
Expected: a peer that is held one generation behind still gets the image of its generation.
"""

from lib import IS_CONTROL

import time

from lib.archive import generate_content, write_suite
from lib.check import run_check
from lib.cluster import start_cluster

IMAGE_PATH = "dists/stable/main/installer-amd64/current/images/netboot.tar.gz"


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        write_suite(cluster.archive_directory, [("hello", "1.0", 1000)])
        expected = cluster.write_file(IMAGE_PATH, generate_content("first", 200_000))
        peer = cluster.spawn_peer()
        peer.wait_for_generation(cluster.publish_once()["generation"])
        peer.run_command("hold")
        cluster.write_file(IMAGE_PATH, generate_content("second", 200_000))
        cluster.publish_once()
        cluster.origin.kill_process()
        if not IS_CONTROL:
            with open(cluster.origin.state_directory / "catalog.db", "r+b") as file:
                file.write(bytes(8192))
        cluster.origin.restart_process()
        cluster.publish_once()
        time.sleep(3)  # The collection follows the publish.
        status_code, content = peer.fetch_response(IMAGE_PATH, timeout_s=60)
        lost_files = cluster.origin.get_status().get("lost_files")
        return content == expected, f"the held peer answers {status_code} for the replaced image; lost_files: {lost_files}"


run_check(check_promise)
