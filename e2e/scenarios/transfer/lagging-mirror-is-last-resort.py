#!/usr/bin/env python3
"""P5: if no peer has a piece, the client falls back to a mirror, also to one that lacks the generation's release file.

Trigger: a mirror has the pool of the newest generation, but the release file of the previous one. The origin is killed,
and a client requests a new package. With --absent, the mirror lacks that package too.
Expected: the client gets the package. The mirror's first request for it has a query and "no-store", and with --absent it is the only one.
The control synchronizes the whole mirror.
"""
# variants: --absent
from lib import IS_CONTROL

import sys

from lib.archive import compute_hash, write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.process import run_command

PATH, IS_ABSENT = "pool/tool_2_all.deb", "--absent" in sys.argv and not IS_CONTROL


def check_promise():
    requests = []

    def record_request(handler):
        if handler.archive_path == PATH:
            requests.append((handler.path, handler.headers.get("Cache-Control", "")))

    mirror = Mirror(intercept=record_request)
    with start_cluster([mirror.url]) as cluster:
        mirror.directory = cluster.directory / "mirror"
        write_suite(cluster.archive_directory, [("tool", "1", 3_000_000)], date="Sat, 01 Jan 2022 00:00:00 UTC")
        cluster.publish_archive()
        run_command("cp", "-a", cluster.archive_directory, mirror.directory)
        peer = cluster.start_peer()
        write_suite(cluster.archive_directory, [("tool", "2", 3_000_000)])
        peer.wait_for_generation(cluster.publish_archive())
        if not IS_ABSENT:
            subdirectory = "" if IS_CONTROL else "pool/"
            run_command("rsync", "--archive", "--checksum", f"{cluster.archive_directory}/{subdirectory}", f"{mirror.directory}/{subdirectory}")
        cluster.origin.kill_process()
        status, content_hash = peer.request_path(PATH, 110)
        is_delivered = status == 200 and content_hash == compute_hash((cluster.archive_directory / PATH).read_bytes())
        avoids_cache = IS_CONTROL or bool(requests) and "?" in requests[0][0] and "no-store" in requests[0][1]
        return avoids_cache and (len(requests) == 1 if IS_ABSENT else is_delivered), f"status {status}; the mirror's requests for the package: {requests[:3]}"


run_check(check_promise)
