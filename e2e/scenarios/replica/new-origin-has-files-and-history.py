#!/usr/bin/env python3
"""P4: the keys, the trackers and the replicas make a new origin within a minute, and peers need no change.

Trigger: the origin's disk and the archive are destroyed at an acknowledgement that one replica has missed. The other
replica lacks a retired file. The new origin has only swarm.toml and signing.key, or with --rotate the root key.
Expected: it serves every live and retained file, lists the earlier publishes, refuses other content for a retained
package, and publishes to the running peer. With --lost, both replicas lack the retired file, and `status` names it.
"""
# variants: --rotate --lost

import json
import shutil
import sys
import time

from lib.check import run_check, try_wait_until
from lib.cluster import start_cluster
from lib.replica import list_unserved_paths, publish_version, wait_for_copies

RETIRED_PATH = "pool/hello_1_all.deb"


def list_publishes(origin):
    listed = json.loads(origin.run_command("generations", "--json"))["generations"]
    return [(usage["generation"], usage["added_bytes"]) for usage in listed if usage["file_count"]]


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        origin, (stale, current) = cluster.origin, cluster.replicas
        backup = {name: content for name, content in cluster.back_up_origin().items() if name != "state"}
        peer = cluster.start_peer()
        files = publish_version(cluster, 1) | publish_version(cluster, 2)
        wait_for_copies(cluster, 3)
        stale.kill_process()
        files |= publish_version(cluster, 3)
        publishes = list_publishes(origin)
        origin.kill_process()
        shutil.rmtree(cluster.archive_directory)
        expected_lost = [RETIRED_PATH] if "--lost" in sys.argv else []
        for replica in [current, stale][:1 + len(expected_lost)]:
            replica.format_blob_path(files[RETIRED_PATH]).unlink()
        stale.start_process()

        start_time = time.monotonic()
        if "--rotate" in sys.argv:
            shutil.rmtree(origin.state_directory)
            origin.state_directory.mkdir()
            shutil.copy(cluster.swarm_path, origin.state_directory)
            origin.run_command("rotate-key", "--root-key", cluster.root_key_path)
            origin.start_process()
        else:
            cluster.restore_origin(backup)

        def observe_origin():
            return list_unserved_paths(origin, files), origin.get_status().get("lost_files", []), list_publishes(origin)

        if len(publishes) != 3 or not try_wait_until(lambda: observe_origin() == (expected_lost, expected_lost, publishes), 60):
            return False, f"unserved files, lost files and publishes are {observe_origin()}, expected {expected_lost} and {publishes}"
        restore_duration_s = time.monotonic() - start_time
        cluster.write_archive([("hello", "2", 60_000)])
        refusal = cluster.try_publish()
        if refusal.returncode == 0 or "hello_2_all.deb" not in refusal.stderr:
            return False, f"other content for a retained package gives exit code {refusal.returncode}: {refusal.stderr}"
        (path, content), = publish_version(cluster, 4).items()
        peer.wait_for_generation(origin.get_status()["generation"])
        wait_for_copies(cluster, 3)
        return restore_duration_s < 60 and peer.fetch_file(path) == content, f"restored in {restore_duration_s:.1f} s"


run_check(check_promise)
