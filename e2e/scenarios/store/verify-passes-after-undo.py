#!/usr/bin/env python3
"""`verify` reports no corruption on a peer that has none.

Trigger: a stored package is withdrawn, another one fills the store, and the withdrawal is undone at once.
Expected: `verify` succeeds. The control omits the undo.
"""
from lib import IS_CONTROL

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.process import format_output

WITHDRAWN_PATH = "pool/bad_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("bad", "1", 1_100_000), ("good", "1", 1_100_000)])
        peer = cluster.start_peer("--max-store-size", "2MB")
        wait_until(lambda: peer.fetch_response(WITHDRAWN_PATH)[0] == 200, "the peer serves the package")
        peer.run_command("get", WITHDRAWN_PATH)
        cluster.origin.run_command("withdraw", WITHDRAWN_PATH)
        wait_until(lambda: peer.try_command("get", "pool/good_1_all.deb").returncode == 0, "the other package is stored")
        if not IS_CONTROL:
            cluster.origin.run_command("withdraw", "--undo", WITHDRAWN_PATH)
        has_failed = try_wait_until(lambda: peer.try_command("verify").returncode != 0, 5)
        return not has_failed, format_output(peer.try_command("verify"), 250)


run_check(check_promise)
