#!/usr/bin/env python3
"""Nodes of the previous release interoperate, and keep retired packages for 32 generations.

Trigger: a swarm of that release with one voter is upgraded in the documented order: the tracker, then the origin. Its exporting peer is not upgraded yet.
With --outage, three upgraded voters and the origin restart together instead.
Expected: two generations after its retirement, the export still has a package. The control restarts the servers without the upgrade.
"""
# variants: --outage
# slow
from lib import IS_CONTROL
import os
import sys
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

PATH, HAS_OUTAGE = "pool/hello_1_all.deb", "--outage" in sys.argv
# The collection follows a switch within a minute, plus jitter.
COLLECTION_TIMEOUT_S = 80


def check_promise():
    with create_cluster() as cluster:
        current_binary_path, cluster.binary_path = cluster.binary_path, os.environ["PKGSWARM_RELEASED_BINARY"]
        cluster.start_servers(has_mirror=False, tracker_count=3 if HAS_OUTAGE else 1, origin_arguments=("--delta-threads", "0"))
        servers, replica = [*cluster.trackers, cluster.origin], cluster.start_exporter()

        def publish_version(version):
            generation = cluster.publish_suite([("hello", version, 5000)])
            replica.wait_for_status("exported_generation", generation, 60)
            return generation

        generations = [publish_version("1"), publish_version("2")]
        for server in servers:
            server.stop_process()
            server.binary_path = server.binary_path if IS_CONTROL else current_binary_path
            server.start_process()
            if server.role == "tracker":
                server.wait_for_status("voting", True)
        if HAS_OUTAGE:
            generations.append(publish_version("2.1"))
            for server in servers:
                server.kill_process()
            cluster.start_servers()
        generations.append(publish_version("3"))
        is_deleted = try_wait_until(lambda: not (replica.export_directory / PATH).exists(), COLLECTION_TIMEOUT_S)
        return not is_deleted, (f"after generations {generations} the export of the previous release "
                                f"{'lacks' if is_deleted else 'has'} a package that generation 2 retired")


run_check(check_promise)
