#!/usr/bin/env python3
"""One lying peer cannot dominate the account.

Trigger: a mock peer reports 50 GB of each figure and hour-long waits, ten times, each with a new key and reporter ID.
Expected: the figures are those of the honest peer, and the rest is shown as excluded. The control has no such peer.
"""
from lib import IS_CONTROL

import socket
import struct

from lib.check import run_check
from lib.cluster import start_cluster
from lib.network import split_address
from lib.protocol import create_session_context, encode_field, encode_varint
from lib.report import compare_report, get_report

FALSE_BYTES, FALSE_REPORT_COUNT, HOUR_BUCKET = 50 * 10**9, 0 if IS_CONTROL else 10, 88


def send_false_report(cluster, reporter_id):
    context = create_session_context(cluster.directory)
    context.set_alpn_protocols(["pkgswarm-tracker/1"])
    receipt = b"\x09" + struct.pack("<Q", reporter_id) + encode_field(2, 1)
    report = encode_field(1, receipt) + b"".join(encode_field(field, FALSE_BYTES) for field in range(2, 6)) + encode_field(7, HOUR_BUCKET) * 16
    message = encode_field(1, b"") + encode_field(42, report)
    with context.wrap_socket(socket.create_connection(split_address(cluster.trackers[0].address), 15)) as connection:
        connection.sendall(encode_varint(len(message)) + message)
        assert connection.recv(1), "the tracker refused the connection"


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        generation, peer = cluster.publish_suite([("hello", "1", 500_000)]), cluster.start_peer()
        peer.wait_for_generation(generation)
        for reporter_id in range(FALSE_REPORT_COUNT):
            send_false_report(cluster, reporter_id)
        peer.fetch_file("pool/hello_1_all.deb")
        matches, observation = compare_report(cluster, {
            "package_bytes": 500_000, "bytes_from_peers": 0, "bytes_saved_with_deltas": 0,
            "bytes_from_servers": peer.count_downloaded_bytes(), "excluded_bytes": FALSE_REPORT_COUNT * FALSE_BYTES})
        waits = get_report(cluster)["wait_seconds"]
        return matches and waits["sample_count"] <= 1, f"{observation}; waits {waits}"


run_check(check_promise)
