#!/usr/bin/env python3
"""S7: a corrupt file is deleted, and is fetched again if it is live (peer.md).

Trigger: "verify" finds a corrupt live package while the origin, the only source, is stopped. The origin then returns.
Expected: the file is complete again within 20 s, or at the latest after a repeated "verify" has exited 0.
The control leaves the origin running.
"""
from lib import IS_CONTROL
import hashlib
import time
from lib.operations import format_output, is_reached, run_scenario

PATH = "pool/hello_1_all.deb"
REFETCH_TIMEOUT_S = 20


def check_promise(swarm):
    swarm.start_servers(has_mirror=False)
    generation = swarm.publish_archive([("hello", "1", 5000)])
    peer = swarm.start_peer()
    peer.wait_for_status("generation", generation)
    status, content = peer.fetch_file(PATH)
    assert status == 200, status
    blob_path = next(peer.state_directory.glob(f"store/**/{hashlib.sha256(content).hexdigest()}"))
    blob_path.write_bytes(bytes(len(content)))
    if not IS_CONTROL:
        swarm.origin.stop_process()
    first_result = peer.try_command("verify")
    if not IS_CONTROL:
        time.sleep(3)
        swarm.origin.start_process()
    is_reached(blob_path.exists, REFETCH_TIMEOUT_S)
    second_result = peer.try_command("verify")
    is_stored = blob_path.exists() and blob_path.read_bytes() == content
    return is_stored, (f"the live file is {'stored' if is_stored else 'missing'}; first verify: {format_output(first_result, 90)}; "
                       f"second verify: {format_output(second_result)}")


run_scenario(check_promise)
