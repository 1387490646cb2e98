#!/usr/bin/env python3
"""From 2,000 peers on, a query for the head goes to the origin and two random servers (docs/internals/peer.md#learning-the-head).

Trigger: a peer restarts in a swarm whose size it has estimated at over 2,000: its tracker, one of 5, has 2,010 idle mock peers.
The tracker and the origin answer at once.
Expected: at most 2 of the 12 mirrors get a request for the state. The control causes the query by a request for
the release file while the tracker is paused, instead of a restart.
"""
# needs-idle-host

from lib import IS_CONTROL

import resource
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from lib.archive import RELEASE_PATH
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.network import split_address
from lib.node import FirewalledPeer, list_ports
from lib.protocol import create_session_context, encode_field, encode_varint
from lib.stalls import StallMonitor, repeat_after_stall

MIRROR_COUNT, MOCK_PEER_COUNT, MAX_QUERIED_COUNT, OBSERVATION_S = 12, 2010, 2, 3
SHARING_OFF = 2


def connect_mock_peer(cluster, tracker, index):
    """Returns a connection to tracker that has sent a profile without uploads, and has received the first reply."""
    context = create_session_context(cluster.directory, f"mock{index}")
    context.set_alpn_protocols(["pkgswarm-tracker/1"])
    connection = context.wrap_socket(socket.create_connection(split_address(tracker.address), 30))
    message = encode_field(1, encode_field(2, SHARING_OFF) + encode_field(6, 1))
    connection.sendall(encode_varint(len(message)) + message)
    if not connection.recv(65536):
        raise RuntimeError(f"the tracker closed the connection of mock peer {index}")
    return connection


def count_queried_mirrors(peer, tracker, mirrors):
    query_time = time.monotonic()
    if IS_CONTROL:
        tracker.pause_process()
        peer.fetch_file(RELEASE_PATH)
        tracker.process.send_signal(signal.SIGCONT)
    else:
        peer.stop_process()
        peer.start_process()
    peer.wait_for_status("tracker_connected", True)
    time.sleep(OBSERVATION_S)
    return sum(any(request.path == ".pkgswarm/state" and request.arrival_time >= query_time for request in mirror.requests)
               for mirror in mirrors)


def check_promise():
    resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
    mirrors = [Mirror() for _ in range(MIRROR_COUNT)]
    with start_cluster([mirror.url for mirror in mirrors], tracker_count=5) as cluster:
        generation, tracker = cluster.publish_suite([("hello", "1", 5000)]), cluster.trackers[0]
        for mirror in mirrors:
            mirror.directory = cluster.archive_directory
        with ThreadPoolExecutor(8) as executor:
            connections = list(executor.map(lambda index: connect_mock_peer(cluster, tracker, index), range(MOCK_PEER_COUNT)))
        peer = FirewalledPeer(cluster, "peer", "--mdns=false", blocked_ports=list_ports(*cluster.trackers[1:]))
        peer.wait_for_generation(generation)
        peer.wait_for_status("tracker_connected", True)
        time.sleep(OBSERVATION_S)

        def run_attempt():
            # A peer rightly asks every mirror if a stall of the host delays the origin's answer by 0.5 s.
            with StallMonitor() as monitor:
                queried_count = count_queried_mirrors(peer, tracker, mirrors)
            return queried_count <= MAX_QUERIED_COUNT, (
                f"mirrors asked for the state: expected at most {MAX_QUERIED_COUNT}, actual {queried_count} of {MIRROR_COUNT}; "
                f"the tracker has {len(connections)} mock peers"), monitor.has_stalled

        return repeat_after_stall(run_attempt)


run_check(check_promise)
