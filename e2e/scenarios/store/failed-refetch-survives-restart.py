#!/usr/bin/env python3
""""verify" deletes a corrupt file, and it is fetched again if it is live (P1, STO7).

Trigger: "verify" finds a corrupt live package while the origin, the only source, is stopped. The peer restarts, and the origin returns.
Expected: the file is complete again within 20 s, or at the latest after a repeated "verify" has exited 0.
The control does not restart the peer.
"""
from lib import IS_CONTROL

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.process import format_output

PATH, REFETCH_TIMEOUT_S = "pool/hello_1_all.deb", 20


def check_promise():
    with start_cluster() as cluster:
        generation, peer = cluster.publish_suite([("hello", "1", 5000)]), cluster.start_peer()
        peer.wait_for_generation(generation)
        peer.corrupt_stored_copy(peer.fetch_file(PATH))
        cluster.origin.stop_process()
        assert peer.try_command("verify").returncode == 1, "the first verify must fail to refetch the file"
        if not IS_CONTROL:
            peer.stop_process()
            peer.start_process()
        cluster.origin.start_process()
        try_wait_until(lambda: peer.list_files()[PATH]["complete"], REFETCH_TIMEOUT_S, 0.5)
        result = peer.try_command("verify")
        is_complete = peer.list_files()[PATH]["complete"]
        return is_complete, f"the live file is {'complete' if is_complete else 'missing'}; second verify: {format_output(result)}"


run_check(check_promise)
