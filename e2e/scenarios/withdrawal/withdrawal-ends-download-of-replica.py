#!/usr/bin/env python3
"""A withdrawal ends the requests for the file, and the switch that waits for it.

Trigger: a peer that stores every file reaches only a mirror, which answers 503 for one package. That package is then withdrawn.
Expected: the peer shows the generation, and requests the package no more once it knows the withdrawal.
In the control, the mirror delivers the package.
"""
from lib import IS_CONTROL

import time

from lib.check import run_check, try_wait_until, wait_until
from lib.node import FirewalledPeer, list_ports
from lib.site import start_site

PATH = "pool/main/harmful_1_amd64.deb"
OBSERVATION_S = 12


def check_promise():
    with start_site() as site:
        generation, request_times = site.publish_suite([("harmful", "1", 1000), ("hello", "1", 1000)]), []

        def refuse_package(handler):
            if PATH not in handler.path:
                return False
            request_times.append(time.monotonic())
            return not IS_CONTROL and handler.send_content(503, b"")

        site.mirror.intercept = refuse_package
        peer = FirewalledPeer(site.cluster, "peer", "--prefetch=all", blocked_ports=list_ports(site.cluster.origin))
        wait_until(lambda: len(request_times) >= (1 if IS_CONTROL else 3), "the peer requests the package", 60)
        site.cluster.origin.run_command("withdraw", PATH)
        wait_until((peer.state_directory / "apt-withdrawn").read_text, "the peer has saved the withdrawal")
        withdrawal_time = time.monotonic() + 0.5  # A request may be in transit.
        time.sleep(OBSERVATION_S)
        has_switched = try_wait_until(lambda: peer.get_status()["generation"] == generation, 15)
        late_count = sum(request_time > withdrawal_time for request_time in request_times)
        return late_count == 0 and has_switched, f"requests after the withdrawal: expected 0, actual {late_count}; switched: {has_switched}"


run_check(check_promise)
