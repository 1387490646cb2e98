#!/usr/bin/env python3
"""The roster changes of a restored origin are merged with those that it missed, and the latest one applies.

Trigger: a file is withdrawn, the origin is backed up, and the withdrawal is undone. The origin is restored while the
trackers are stopped, and the file is withdrawn again, which exits 0. The trackers start again.
Expected: the file stays withdrawn. With --control the backup is made after the undo.
"""

from lib import IS_CONTROL

import hashlib

from lib.archive import generate_content
from lib.check import run_check
from lib.cluster import start_cluster

PATH = "pool/main/example_1_amd64.deb"


def check_promise():
    with start_cluster() as cluster:
        content = cluster.write_file(PATH, generate_content(PATH, 10_000))
        cluster.write_file("pool/main/other_1_amd64.deb", generate_content("other", 10_000))
        content_hash = hashlib.sha256(content).hexdigest()
        cluster.publish_archive()
        cluster.origin.run_command("withdraw", content_hash)
        backup = cluster.back_up_origin()
        cluster.origin.run_command("withdraw", "--undo", content_hash)
        if IS_CONTROL:
            backup = cluster.back_up_origin()

        for tracker in cluster.trackers:
            tracker.kill_process()
        cluster.restore_origin(backup)
        withdrawal = cluster.origin.try_command("withdraw", content_hash)
        assert withdrawal.returncode == 0, withdrawal.stderr
        print(withdrawal.stdout + withdrawal.stderr)
        for tracker in cluster.trackers:
            tracker.spawn_process()
        cluster.wait_for_voters()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(cluster.publish_once()["generation"])
        status_code, body = peer.fetch_response(PATH, timeout_s=60)
        return body != content, f"the last command withdrew the file; a peer answers with status {status_code} and {len(body)} bytes"


run_check(check_promise)
