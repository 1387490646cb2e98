#!/usr/bin/env python3
"""The recovery from a stolen key, which ends the thief's retired paths, keeps the genuine retired files.

Trigger: a package is retired, and a peer is held on the generation that has it. The key is rotated with --stolen, and the
archive is published. With --lost-catalog the origin has also lost catalog.db. The control rotates without --stolen.
Expected: the held peer gets the package. With an intact catalog, the origin and a new peer also answer its path.
"""
# variants: --lost-catalog
from lib import IS_CONTROL
import sys
import time
from lib.check import run_check
from lib.cluster import create_cluster

PATH, LOSES_CATALOG = "pool/hello_1_all.deb", "--lost-catalog" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        origin, held_peer = cluster.origin, cluster.start_peer()
        held_peer.wait_for_status("generation", cluster.publish_suite([("hello", "1", 50_000)]))
        expected = (200, (cluster.archive_directory / PATH).read_bytes())
        held_peer.run_command("hold")
        cluster.publish_suite([("hello", "2", 50_000)])
        origin.stop_process()
        if LOSES_CATALOG:
            (origin.state_directory / "catalog.db").unlink()
        cluster.rotate_key(*([] if IS_CONTROL else ["--stolen"])).check_returncode()
        origin.start_process().wait_for_status("synchronized", True)
        cluster.publish_suite([("hello", "3", 50_000)])
        time.sleep(2)
        nodes = {"held peer": held_peer} | ({} if LOSES_CATALOG else {"origin": origin, "new peer": cluster.start_peer()})
        results = {name: node.fetch_response(PATH) == expected for name, node in nodes.items()}
        return all(results.values()), f"the package is served: {results}"


run_check(check_promise)
