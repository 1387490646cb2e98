#!/usr/bin/env python3
"""A blocked read of one stored file does not stop a peer's other transfers (P5, storage.md).

Trigger: each open of one stored package blocks, as on a failing sector, and 64 clients request it. A client then requests
another stored package, and a package that the peer must download. With --rename, strace instead blocks the rename of one download.
Expected: both arrive within 20 s. The control does not block the file.
"""
# variants: --rename
# expected-failure --rename: 'pool/stored_1_all.deb': 200, 'pool/new_1_all.deb': 0
from lib import IS_CONTROL

import contextlib
import subprocess
import sys
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.disk import block_opens
from lib.httpclient import PipelinedClient

BLOCKED_PATH, STORED_PATH, NEW_PATH = (f"pool/{name}_1_all.deb" for name in ("blocked", "stored", "new"))
CLIENT_COUNT, TIMEOUT_S = 64, 20
IS_RENAME = "--rename" in sys.argv


@contextlib.contextmanager
def block_rename(peer, blob_path):
    """Delays each rename that names blob_path or its partial file by 60 s."""
    tracer = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-P", blob_path, "-P", blob_path.parent.with_name("partial") / blob_path.name,
                               "-e", "trace=renameat,renameat2", "-e", "inject=renameat,renameat2:delay_enter=60s", "-p", str(peer.process.pid)],
                              stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
    try:
        yield
    finally:
        tracer.kill()


def check_promise():
    with start_cluster() as cluster, contextlib.ExitStack() as stack:
        generation, peer = cluster.publish_suite([(name, "1", 200_000) for name in ("blocked", "stored", "new")]), cluster.start_peer()
        peer.wait_for_generation(generation)
        peer.fetch_file(STORED_PATH)
        blob_path = peer.format_blob_path((cluster.archive_directory / BLOCKED_PATH).read_bytes())
        if not IS_RENAME:
            peer.fetch_file(BLOCKED_PATH)
        if not IS_CONTROL:
            stack.enter_context(block_rename(peer, blob_path) if IS_RENAME else block_opens(blob_path))
        clients = [PipelinedClient(peer.http_address, [BLOCKED_PATH]) for _ in range(1 if IS_RENAME else CLIENT_COUNT)]
        time.sleep(3)
        statuses = {path: peer.request_path(path, TIMEOUT_S)[0] for path in (STORED_PATH, NEW_PATH)}
        return set(statuses.values()) == {200}, f"statuses beside {len(clients)} requests for the blocked file (0 is a timeout): {statuses}"


run_check(check_promise)
