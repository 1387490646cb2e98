#!/usr/bin/env python3
"""`serve` publishes at each start, and the publish after `--offline --stolen` replaces the thief's content (REC11, upstream.md).

Trigger: the upstream answers 503 while the operator follows procedure 6. With --older-upstream it has the previous release instead.
`serve` has its own complete copy of the release.
Expected: no peer serves the thief's package. The control's upstream works.
"""
# variants: --older-upstream
from lib import IS_CONTROL

import shutil
import sys

from lib.check import run_check, try_wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.network import allocate_address
from lib.node import Node
from lib.upstream import UpstreamSite

FORGED_PATH = "pool/forged_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        site = UpstreamSite(cluster, "--interval", "1h")
        serve = site.serve
        site.archive.write_suite([("hello", "1", 5000)])
        older_release = site.read_release()
        site.archive.write_suite([("hello", "2", 5000)])
        serve.start_process()
        site.wait_for_release()
        cluster.root_key_path = shutil.move(serve.state_directory / "root.key", cluster.directory)
        backup_directory = serve.create_backup("backup", BACKUP_FILE_NAMES)
        thief, thief_archive = Node(cluster, "thief", "origin", allocate_address()), cluster.directory / "thief-archive"
        thief.restore_backup(backup_directory)
        cluster.write_archive([("forged", "1", 5000)], thief_archive)
        thief.start_process().run_command("roster", "set-origin", thief.url)
        thief.run_command("publish", thief_archive)
        holder = cluster.start_peer()
        holder.wait_for_generation(thief.get_status()["generation"])
        holder.fetch_file(FORGED_PATH)
        thief.kill_process()
        serve.stop_process()
        if "--older-upstream" in sys.argv and not IS_CONTROL:
            site.archive.write_file("dists/stable/InRelease", older_release)
        elif not IS_CONTROL:
            site.upstream.intercept = lambda handler: handler.send_content(503, b"")
        shutil.copy(backup_directory / "state", serve.state_directory)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        serve.start_process()
        try_wait_until(lambda: serve.get_status()["publish_total"], 40, 0.5)
        try_wait_until(lambda: holder.get_status()["generation"] == serve.get_status()["generation"], 30, 0.5)
        peer = cluster.start_peer()
        try_wait_until(lambda: peer.get_status()["generation"], 10)
        statuses = {"earlier peer": holder.request_path(FORGED_PATH, 20)[0], "new peer": peer.request_path(FORGED_PATH, 20)[0]}
        return 200 not in statuses.values(), (f"publish_total {serve.get_status()['publish_total']}; the thief's package: {statuses}; "
                                              f"doctor exits {serve.try_command('doctor').returncode}")


run_check(check_promise)
