#!/usr/bin/env python3
"""P4: a publish commits only with a majority of the origin and its replicas, and says how many copies exist.

Trigger: one of two replicas is killed, and then the other. With --paused, they are stopped by a signal instead.
Expected: the first publish succeeds with 2 copies. The second fails within 30 s, names both replicas, and releases no
generation; `doctor` fails too. After the replicas return, the same archive is published, and 3 copies exist.
"""
# variants: --paused

import signal
import sys
import time

from lib.check import run_check
from lib.cluster import start_cluster
from lib.replica import list_unstored_paths, publish_version, wait_for_copies

IS_PAUSED = "--paused" in sys.argv


def disable_replica(replica):
    replica.pause_process() if IS_PAUSED else replica.kill_process()


def check_promise():
    with start_cluster(replica_count=2) as cluster:
        first, second = cluster.replicas
        files = publish_version(cluster, 1)
        wait_for_copies(cluster, 3)
        disable_replica(first)
        cluster.write_archive([("hello", "2", 50_000)])
        output = cluster.origin.run_command("publish", cluster.archive_directory)
        if "2 copies" not in output or first.address not in output:
            return False, f"with one replica, publish says: {output}"
        generation = cluster.origin.get_status()["generation"]

        disable_replica(second)
        cluster.write_archive([("hello", "3", 50_000)])
        start_time = time.monotonic()
        result = cluster.try_publish()
        duration_s = time.monotonic() - start_time
        doctor = cluster.origin.try_command("doctor")
        generations = {node.get_status()["generation"] for node in [cluster.origin, *cluster.trackers]}
        if (result.returncode != 1 or duration_s > 30 or generations != {generation} or doctor.returncode != 1 or "1 copy" not in doctor.stdout
                or not all(replica.address in text for replica in cluster.replicas for text in (result.stderr, doctor.stdout))):
            return False, f"exit code {result.returncode} after {duration_s:.0f} s, generations {generations}: {result.stderr} {doctor.stdout}"

        for replica in cluster.replicas:
            replica.process.send_signal(signal.SIGCONT) if IS_PAUSED else replica.start_process()
        files |= publish_version(cluster, 3)
        wait_for_copies(cluster, 3)
        missing = [list_unstored_paths(replica, files) for replica in cluster.replicas]
        doctor_output = cluster.origin.run_command("doctor")
        return missing == [[], []] and "3 copies" in doctor_output, f"missing {missing}; the failure after {duration_s:.0f} s was: {result.stderr}"


run_check(check_promise)
