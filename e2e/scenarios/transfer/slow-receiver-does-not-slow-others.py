#!/usr/bin/env python3
"""The receivers' queues do not lower a sender's rate (docs/internals/scheduler.md#pacing).

Trigger: a peer with a downlink of 4 Mbit/s downloads a package from the origin. 3 s later a peer without a rate limit requests
another package of 20 MB. The origin's link has no limit, and the round trip is 80 ms. With --holder, a peer replaces the origin.
Expected: the second peer has its package before the first has received 8 MB more, which takes 16 s.
In the control, the first peer requests nothing.
"""
# variants: --holder
# needs-idle-host

from lib import IS_CONTROL

import sys
import time

from lib.archive import generate_content
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.delayline import DelayLine
from lib.httpclient import PipelinedClient
from lib.network import split_address
from lib.process import run_command, start_thread

SLOW_PATH, FAST_PATH, SIZE = "pool/main/first_1_amd64.deb", "pool/main/second_1_amd64.deb", 20_000_000
ROUND_TRIP_S, SLOW_BYTES_PER_SECOND, MAX_SLOW_BYTES, TIMEOUT_S = 0.08, 500_000, 8_000_000, 90


def list_ports(peer):
    """Returns the local ports of all TCP sockets of peer. The second peer may have a session with the sender too."""
    sockets = run_command("ss", "--tcp", "--all", "--numeric", "--processes", "--no-header").splitlines()
    return {split_address(line.split()[3])[1] for line in sockets if f"pid={peer.process.pid}," in line}


def check_promise():
    with start_cluster() as cluster:
        for path in SLOW_PATH, FAST_PATH:
            cluster.write_file(path, generate_content(path, SIZE))
        generation, sender = cluster.publish_archive(), cluster.origin
        slow_peer, fast_peer = peers = [cluster.start_peer("--mdns=false") for _ in range(2)]
        for peer in peers:
            peer.wait_for_generation(generation)
        if "--holder" in sys.argv:
            for peer in peers:
                peer.stop_process()
            sender = cluster.start_peer("--mdns=false")
            sender.wait_for_generation(generation)
            for path in SLOW_PATH, FAST_PATH:
                sender.fetch_file(path)
            cluster.origin.kill_process()
            for peer in peers:  # A stored generation needs no session, so each opens its first one for its package.
                peer.start_process().wait_for_status("tracker_connected", True)
        time.sleep(8)  # The index's session with the origin closes after 6 s.
        delay_line = DelayLine([sender.address], ROUND_TRIP_S, SLOW_BYTES_PER_SECOND, mtu=9000)
        if not IS_CONTROL:
            initial_bytes = slow_peer.count_downloaded_bytes()
            start_thread(PipelinedClient(slow_peer.http_address, [SLOW_PATH]).read_response)
            wait_until(lambda: slow_peer.count_downloaded_bytes() > initial_bytes, "the first download has started")
            delay_line.slow_ports = list_ports(slow_peer)
            time.sleep(3)
        initial_slow_bytes, initial_fast_bytes = (peer.count_downloaded_bytes() for peer in peers)
        start_time, responses = time.monotonic(), []
        start_thread(lambda: responses.append(PipelinedClient(fast_peer.http_address, [FAST_PATH]).read_response()))
        try_wait_until(lambda: responses or slow_peer.count_downloaded_bytes() - initial_slow_bytes > MAX_SLOW_BYTES, TIMEOUT_S, 0.2)
        return [status_code for status_code, _ in responses] == [200], (
            f"bytes at the second peer: expected {SIZE}, actual {fast_peer.count_downloaded_bytes() - initial_fast_bytes}, "
            f"after {time.monotonic() - start_time:.1f} s; at the first: {slow_peer.count_downloaded_bytes() - initial_slow_bytes}")


run_check(check_promise)
