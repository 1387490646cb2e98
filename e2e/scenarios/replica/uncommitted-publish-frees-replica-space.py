#!/usr/bin/env python3
"""REP5, P4: a publish that was not committed does not keep a replica's disk space.

Trigger: the only replica has a 64 MB disk. The trackers crash while a publish of 44 MB copies to the replica, and start again after it has failed.
The next publishes have 40 MB of other files, which fit beside the live ones.
With --first-generation, the failed publish is the swarm's first.
Expected: one of three publishes succeeds. The control omits the failed publish.
"""
# variants: --first-generation
# expected-failure --first-generation: 3 publishes failed; the replica stores
# slow
from lib import IS_CONTROL

import subprocess
import sys

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.disk import move_to_small_disk
from lib.process import format_output, run_command
from lib.network import split_address
from lib.replica import publish_version, wait_for_copies


def count_stored_bytes(node):
    return sum(path.stat().st_size for path in (node.state_directory / "store/blobs").iterdir())


def limit_destination_port_rate(address, rate):
    run_command("ip", "link", "set", "lo", "mtu", "1500")
    run_command("tc", "-batch", "-", input=f"""qdisc add dev lo root handle 1: htb
class add dev lo parent 1: classid 1:1 htb rate {rate}
filter add dev lo parent 1: protocol ip u32 match ip dport {split_address(address)[1]} 0xffff flowid 1:1
""")


def check_promise():
    with start_cluster(replica_count=1, origin_arguments=["--delta-threads=0"]) as cluster:
        replica, = cluster.replicas
        move_to_small_disk(replica, "64m")
        if "--first-generation" not in sys.argv:
            publish_version(cluster, 1)
            wait_for_copies(cluster, 2)
        if not IS_CONTROL:
            limit_destination_port_rate(replica.address, "24mbit")
            cluster.write_archive([(f"large{index}", "1", 4_000_000) for index in range(11)])
            publish = subprocess.Popen([cluster.binary_path, "publish", "--state-directory", cluster.origin.state_directory,
                                        cluster.archive_directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            wait_until(lambda: count_stored_bytes(replica) > 10_000_000, "the first batch has arrived", 60)
            for tracker in cluster.trackers:
                tracker.kill_process()
            assert publish.wait(90) == 1
            for tracker in cluster.trackers:
                tracker.start_process()
            cluster.wait_for_voters()
            wait_until(lambda: count_stored_bytes(cluster.origin) < 1_000_000, "the origin has collected the files", 90)
            run_command("tc", "qdisc", "del", "dev", "lo", "root")
        cluster.write_archive([("hello", "2", 40_000_000)])
        for _ in range(3):
            if (result := cluster.try_publish()).returncode == 0:
                return True, f"the publish succeeded; the replica stores {count_stored_bytes(replica)} bytes"
        return False, (f"3 publishes failed; the replica stores {count_stored_bytes(replica)} bytes, "
                       f"the origin {count_stored_bytes(cluster.origin)}: {format_output(result, 400)}")


run_check(check_promise)
