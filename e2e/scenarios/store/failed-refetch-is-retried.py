#!/usr/bin/env python3
"""A corrupt file is deleted, and is fetched again if it is live (peer.md).

Trigger: "verify" finds a corrupt live package while the origin, the only source, is stopped. The origin then returns.
Expected: the file is complete again within 20 s, or at the latest after a repeated "verify" has exited 0.
The control leaves the origin running.
"""
from lib import IS_CONTROL
import hashlib
import time
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.process import format_output

PATH = "pool/hello_1_all.deb"
REFETCH_TIMEOUT_S = 20


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        generation = cluster.publish_suite([("hello", "1", 5000)])
        peer = cluster.start_peer()
        peer.wait_for_status("generation", generation)
        status, content = peer.fetch_response(PATH)
        assert status == 200, status
        blob_path = next(peer.state_directory.glob(f"store/**/{hashlib.sha256(content).hexdigest()}"))
        blob_path.write_bytes(bytes(len(content)))
        if not IS_CONTROL:
            cluster.origin.stop_process()
        first_result = peer.try_command("verify")
        if not IS_CONTROL:
            time.sleep(3)
            cluster.origin.start_process()
        try_wait_until(blob_path.exists, REFETCH_TIMEOUT_S)
        second_result = peer.try_command("verify")
        is_stored = blob_path.exists() and blob_path.read_bytes() == content
        return is_stored, (f"the live file is {'stored' if is_stored else 'missing'}; first verify: {format_output(first_result, 90)}; "
                           f"second verify: {format_output(second_result)}")


run_check(check_promise)
