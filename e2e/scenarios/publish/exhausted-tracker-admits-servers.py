#!/usr/bin/env python3
"""The origin and the other trackers reach a tracker at each of its connection limits.

Trigger: 3 trackers run with --max-connections 16. The origin and one tracker are killed, clients take every connection that
the trackers admit, and both servers return. With --descriptors, the limit is 256 open files instead, and with --address it is
--max-connections-per-address 16, with all nodes at one address.
Expected: the restarted tracker votes and has its links, and the next publish is acknowledged. The control has the default limits.
"""
# variants: --descriptors --address
from lib import IS_CONTROL

import socket
import sys

from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster
from lib.network import split_address
from lib.process import format_output, run_command
from lib.protocol import create_session_context

MAX_CONNECTION_COUNT, DESCRIPTOR_COUNT, MAX_CLIENT_COUNT, HOST = 16, 256, 300, "198.51.100.1"


def limit_tracker(cluster, tracker):
    if "--descriptors" in sys.argv:
        launcher_path = cluster.directory / f"limited-{tracker.name}"
        launcher_path.write_text(f'#!/bin/sh\nulimit -n {DESCRIPTOR_COUNT}\nexec {tracker.binary_path} "$@"\n')
        launcher_path.chmod(0o755)
        tracker.binary_path = launcher_path
    else:
        tracker.arguments += ("--max-connections" + "-per-address" * ("--address" in sys.argv), MAX_CONNECTION_COUNT)


def fill_tracker(cluster, context, tracker):
    """Connects clients until tracker refuses one or is silent, and returns their number."""
    for client_count in range(MAX_CLIENT_COUNT):
        try:
            cluster.exit_stack.enter_context(context.wrap_socket(socket.create_connection(split_address(tracker.address), 10)))
        except OSError:
            return client_count
    return MAX_CLIENT_COUNT


def check_promise():
    with create_cluster() as cluster:
        run_command("ip", "address", "add", f"{HOST}/32", "dev", "lo")  # A loopback address has no limit of its own.
        cluster.initialize_swarm(has_mirror=False, host=HOST)
        for tracker in [] if IS_CONTROL else cluster.trackers:
            limit_tracker(cluster, tracker)
        cluster.start_servers()
        cluster.publish_suite([("hello", "1", 5000)])
        cluster.origin.kill_process()
        cluster.trackers[0].kill_process()
        context = create_session_context(cluster.directory)
        context.set_alpn_protocols(["pkgswarm-tracker/1"])
        client_counts = [fill_tracker(cluster, context, tracker) for tracker in cluster.trackers[1:]]
        assert IS_CONTROL or max(client_counts) < MAX_CLIENT_COUNT, client_counts
        cluster.trackers[0].start_process()
        is_linked = try_wait_until(lambda: all(
            status["voting"] and status["linked_tracker_count"] == 2 for status in (tracker.get_status() for tracker in cluster.trackers)), 60)
        cluster.origin.start_process()
        cluster.write_archive([("hello", "2", 5000)])
        result = cluster.try_publish()
        return is_linked and result.returncode == 0, (
            f"clients: {client_counts}; all trackers vote and are linked: {is_linked}; publish: {format_output(result)}")


run_check(check_promise)
