#!/usr/bin/env python3
"""P1, STO7: `verify` deletes a corrupt live file and fetches it again.

Trigger: the store is at its limit with live packages. A publish adds a large index, which may exceed the limit. A stored package then rots.
Expected: `verify` restores the package. The control has a higher limit.
"""
from lib import IS_CONTROL

from lib.archive import generate_content
from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.process import format_output

PACKAGES, PATH = [(f"p{index}", "1", 200_000) for index in range(60)], "pool/p0_1_all.deb"


def check_promise():
    with start_cluster(origin_arguments=("--delta-threads", "0")) as cluster:
        generation, peer = cluster.publish_suite(PACKAGES), cluster.start_peer("--max-store-size", "50MB" if IS_CONTROL else "5MB")
        peer.wait_for_generation(generation)
        peer.fetch_file("dists/stable/Release")
        peer.fetch_file("dists/stable/main/binary-amd64/Packages")
        for name, _, _ in PACKAGES:
            peer.fetch_response(f"pool/{name}_1_all.deb")
        peer.wait_for_generation(cluster.publish_suite([*PACKAGES, *((f"q{index}", "1", 10) for index in range(2000))]))
        assert peer.list_files()[PATH]["complete"], f"{PATH} is not stored"
        peer.corrupt_stored_copy(generate_content(("p0", "1"), 200_000))
        result = peer.try_command("verify")
        is_complete = try_wait_until(lambda: peer.list_files()[PATH]["complete"], 12, 1)
        return is_complete, f"the live package is complete: {is_complete}; verify {format_output(result)!r}"


run_check(check_promise)
