#!/usr/bin/env python3
"""`report --package` counts the online machines that store each version, also beside nodes of release 0.2.1.

Trigger: holders have --sharing off or release 0.2.1, one is stopped, and an exporting mirror has every file.
With --released-tracker, one of the trackers has that release too, and a holder may be connected to it.
Expected: each running machine at a current tracker counts, and a warning names the others. The control has only ordinary holders.
"""
# variants: --released-tracker
from lib import IS_CONTROL

import os
import sys

from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.report import get_report

RELEASED_BINARY = None if IS_CONTROL else os.environ["PKGSWARM_0_2_1_BINARY"]


def check_promise():
    with create_cluster() as cluster:
        cluster.initialize_swarm(has_mirror=False)
        released_tracker = cluster.trackers[0] if RELEASED_BINARY and "--released-tracker" in sys.argv else None
        if released_tracker:
            released_tracker.binary_path = RELEASED_BINARY
        cluster.start_servers()
        cluster.publish_suite([("hello", "1.9", 5000), ("hello-doc", "7", 5000)])
        generation = cluster.publish_suite([("hello", "1.10", 5000), ("hello", "2~rc1", 5000), ("hello-doc", "7", 5000)])
        holders = {
            "2~rc1": [],
            "1.10": [cluster.start_peer(), cluster.start_peer(*(() if IS_CONTROL else ("--sharing", "off")))],
            "1.9": [cluster.start_peer(binary_path=RELEASED_BINARY), cluster.start_peer()],
        }
        for version, peers in holders.items():
            for peer in peers:
                peer.wait_for_generation(generation)
                peer.fetch_file(f"pool/hello_{version}_all.deb")
        if not IS_CONTROL:
            holders["1.9"].pop().stop_process()
            if not released_tracker:
                cluster.start_exporter().wait_for_export(generation)

        def count_holders():
            def is_counted(peer):
                return not released_tracker or peer.get_status().get("tracker_address") != released_tracker.address

            return [(version, sum(map(is_counted, peers)), version != "1.9") for version, peers in holders.items()]

        online_count = sum(map(len, holders.values()))
        wait_until(lambda: get_report(cluster)["online_peer_count"] == online_count, f"{online_count} machines are online", 20)
        expected, report = count_holders(), get_report(cluster, "--package", "hello")
        actual = [(entry["version"], entry["holder_count"], entry["live"]) for entry in report["versions"]]
        warnings = " ".join(report.get("warnings", []))
        has_warnings = ("earlier release" in warnings) != IS_CONTROL and (not released_tracker or released_tracker.address in warnings)
        unknown = cluster.origin.try_command("report", "--package", "hell")
        is_refused = unknown.returncode == 1 and "hell_VERSION" in unknown.stderr
        return (actual == expected and has_warnings and is_refused,
                f"versions: expected {expected}, actual {actual}; warnings: {warnings}; unknown package: {unknown.stderr.strip()}")


run_check(check_promise)
