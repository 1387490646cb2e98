#!/usr/bin/env python3
"""`--prefetch installed` stores the packages of the next upgrade, also one whose withdrawal was undone.

Trigger: a prefetched package is withdrawn. The withdrawal is undone 3 s later, or with --at-once without a delay.
Expected: the peer stores the package again without a publish. The control publishes after the undo.
"""
# variants: --at-once
from lib import IS_CONTROL

import sys
import time

from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster

PATH = "pool/hello_2_all.deb"
PACKAGES = [("hello", "2", 5000)]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite(PACKAGES)
        (cluster.directory / "no-status").write_text("Package: hello\nStatus: install ok installed\nArchitecture: all\nVersion: 1\n\n")
        peer = cluster.start_peer("--prefetch", "installed")
        wait_until(lambda: peer.fetch_response("dists/stable/main/binary-amd64/Packages.gz")[0] == 200, "the peer serves the index")

        def is_stored():
            return peer.list_files().get(PATH, {}).get("complete", False)

        wait_until(is_stored, "the package is prefetched", 40)
        cluster.origin.run_command("withdraw", PATH)
        wait_until(lambda: not is_stored(), "the package is deleted")
        if "--at-once" not in sys.argv:
            time.sleep(3)
        cluster.origin.run_command("withdraw", "--undo", PATH)
        if IS_CONTROL:
            cluster.publish_suite(PACKAGES)
        is_prefetched = try_wait_until(is_stored, 30)
        return is_prefetched, f"the package is prefetched after the undo: {is_prefetched}"


run_check(check_promise)
