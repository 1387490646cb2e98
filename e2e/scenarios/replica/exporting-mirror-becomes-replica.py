#!/usr/bin/env python3
"""An exporting mirror can be a replica.

Trigger: an exporting peer that has a 5 MB package restarts with a key, and is added to the roster.
Expected: the origin does not copy that package again. The export follows the next publish, and without the origin a new
peer gets the new package from the replica.
"""

from lib.check import run_check
from lib.cluster import start_cluster
from lib.process import run_command
from lib.replica import publish_version

PACKAGE_SIZE = 5_000_000


def check_promise():
    with start_cluster() as cluster:
        publish_version(cluster, 1, PACKAGE_SIZE)
        exporter = cluster.start_exporter()
        exporter.wait_for_export(cluster.first_generation)
        exporter.stop_process()
        # `add-replica` would create the key too, but would first wait 20 s for the replica.
        run_command(cluster.binary_path, "init", "--state-directory", cluster.directory / "other", "--name=other", "--origin=http://localhost",
                    "--tracker=localhost:1", "--replica=localhost:2")
        key_path = cluster.directory / "other/replicas/0.key"
        exporter.start_process("--key", key_path)
        cluster.change_roster("add-replica", exporter.address, "--key", key_path)
        copied_bytes = exporter.get_status()["bytes_copied_from_origin"]
        (path, content), = publish_version(cluster, 2).items()
        generation = cluster.origin.get_status()["generation"]
        cluster.origin.kill_process()
        exporter.wait_for_export(generation)
        peer = cluster.start_peer()
        peer.wait_for_generation(generation)
        is_delivered = (exporter.export_directory / path).read_bytes() == content == peer.fetch_file(path)
        return is_delivered and copied_bytes < PACKAGE_SIZE, f"{copied_bytes} bytes copied; the new package is delivered: {is_delivered}"


run_check(check_promise)
