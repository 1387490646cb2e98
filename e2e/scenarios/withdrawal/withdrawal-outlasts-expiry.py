#!/usr/bin/env python3
"""Every node, on hold or not, refuses withdrawn content indefinitely.

Trigger: the withdrawn package leaves the archive, and `withdraw --expire` succeeds while a mirror still has it.
Expected: a held peer does not serve it. The control omits the expiry.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

PATH = "pool/hello_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=["--retained-generations", "1"])
        held_peer = cluster.start_peer()
        held_peer.wait_for_status("generation", cluster.publish_suite([("hello", "1", 5000)]))
        held_peer.run_command("hold")
        content_hash = cluster.origin.run_command("withdraw", PATH).split()[1]
        for version in range(2, 6):
            cluster.publish_suite([("hello", str(version), 5000)], synchronizes_mirror=False)
        if not IS_CONTROL:
            assert try_wait_until(lambda: cluster.origin.try_command("withdraw", "--expire", content_hash).returncode == 0, 70), "expiry refused"
        is_served = try_wait_until(lambda: held_peer.fetch_response(PATH)[0] == 200, 10)
        return not is_served, f"the held peer serves the withdrawn package: {is_served}"


run_check(check_promise)
