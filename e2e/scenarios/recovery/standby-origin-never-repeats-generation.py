#!/usr/bin/env python3
"""C9, B8: no generation is signed twice, and a lost head never replaces an acknowledged one.

Trigger: `init` runs in one directory, and a copy of it publishes two generations. That copy and the trackers' disks
are lost while the only peer is stopped. The directory of `init` then publishes. No snapshot and no earlier release is used.
Expected: the new generation is above the lost ones, and the returning peer serves it. The control keeps the peer running.
"""
# expected-failure: published generation \d+ after \d+; the peer serves the acknowledged package: False
from lib import IS_CONTROL
import shutil
from lib.operations import is_reached, run_scenario

BASE = [("base", "1", 5000)]


def check_promise(swarm):
    swarm.create_swarm(has_mirror=False)
    origin = swarm.origin
    initial_directory, origin.state_directory = origin.state_directory, origin.create_backup("copy")
    swarm.start_servers()
    peer = swarm.start_peer()
    swarm.publish_archive(BASE)
    lost_generation = swarm.publish_archive(BASE + [("first", "1", 5000)])
    peer.wait_for_status("generation", lost_generation)
    if not IS_CONTROL:
        peer.stop_process()
    for server in (origin, *swarm.trackers):
        server.kill_process()
        shutil.rmtree(server.state_directory)
    origin.state_directory = initial_directory
    swarm.start_servers()
    generation = swarm.publish_archive(BASE + [("second", "1", 5000)])
    if not IS_CONTROL:
        peer.start_process()
    is_served = is_reached(lambda: peer.fetch_file("pool/second_1_all.deb")[0] == 200, 20)
    return generation > lost_generation and is_served, (
        f"published generation {generation} after {lost_generation}; the peer serves the acknowledged package: {is_served}; "
        f"alerts: {swarm.list_alerts()}")


run_scenario(check_promise)
