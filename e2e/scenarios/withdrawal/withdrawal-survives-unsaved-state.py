#!/usr/bin/env python3
"""A node refuses withdrawn content indefinitely.

Trigger: the peer's disk is full for a moment while a withdrawal arrives. The peer refuses the file. With free space
again it is restarted with SIGTERM, and then reaches only a static mirror that has not been synchronized since.
Expected: it still refuses the file. With --control the disk is never full.
"""

from lib import IS_CONTROL

import contextlib
import shutil
import time

from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.disk import move_to_small_disk
from lib.mirror import Mirror

PATH = "pool/main/example_1_amd64.deb"


def check_promise():
    mirror = Mirror()
    with start_cluster([mirror.url]) as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, 10_000))
        generation = cluster.publish_archive()
        mirror.directory = shutil.copytree(cluster.archive_directory, cluster.directory / "mirror")
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)
        move_to_small_disk(peer, 64 << 20)
        assert peer.fetch_file(PATH) == content
        wait_until(lambda: not peer.get_status()["starting"], "the first head query has ended")

        with contextlib.suppress(OSError):
            (peer.state_directory / "filler").write_bytes(bytes(0 if IS_CONTROL else 65 << 20))
        cluster.origin.run_command("withdraw", PATH)
        wait_until(lambda: peer.fetch_response(PATH, timeout_s=60)[0] == 404, "the running peer refuses the file")
        for server in cluster.origin, *cluster.trackers:
            server.kill_process()
        (peer.state_directory / "filler").unlink()
        time.sleep(5)

        peer.stop_process()
        peer.spawn_process()
        peer.wait_for_generation(generation)
        status_code, body = peer.fetch_response(PATH, timeout_s=60)
        return body != content, f"after the restart, the withdrawn file got status {status_code} with {len(body)} bytes"


run_check(check_promise)
