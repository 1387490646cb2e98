#!/usr/bin/env python3
"""No generation is signed twice, even with two origins and after the loss of the newest head.

Trigger: the first origin publishes, and is then paused. A second origin publishes the next generation, whose head a
peer receives before it stops. The second origin and the trackers lose their disks. The first origin resumes and publishes.
Expected: its generation is above the lost one, and the returning peer reports no conflict and follows it.
With --control the first origin is restarted before that publish.
"""

from lib import IS_CONTROL

import json
import shutil
import signal

from lib.archive import generate_content
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster
from lib.network import allocate_address
from lib.node import Node


def check_promise():
    with start_cluster() as cluster:
        cluster.write_file("pool/first", generate_content("first", 50_000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)

        second_archive = shutil.copytree(cluster.archive_directory, cluster.directory / "second-archive")
        (second_archive / "pool/lost").write_bytes(generate_content("lost", 50_000))
        (cluster.directory / "second-origin").mkdir()
        for name in "swarm.toml", "signing.key", "state":
            shutil.copy(cluster.origin.state_directory / name, cluster.directory / "second-origin")
        cluster.origin.pause_process()
        second_origin = Node(cluster, "second-origin", "origin", allocate_address()).spawn_process()
        lost_generation = wait_until(lambda: json.loads(second_origin.run_command("publish", "--json", second_archive)),
                                     "the second origin publishes", 60)["generation"]
        wait_until(lambda: peer.get_status()["latest_generation"] == lost_generation, "the peer has the head")
        peer.stop_process()

        for node in second_origin, *cluster.trackers:
            node.kill_process()
            shutil.rmtree(node.state_directory)
        for tracker in cluster.trackers:
            tracker.spawn_process()
        cluster.wait_for_voters()
        if IS_CONTROL:
            cluster.origin.restart_process()
        cluster.origin.process.send_signal(signal.SIGCONT)
        cluster.write_file("pool/new", generate_content("new", 50_000))
        generation = wait_until(cluster.publish_once, "the first origin publishes", 60)["generation"]

        peer.spawn_process()
        try_wait_until(lambda: "pool/new" in peer.list_files() or peer.get_status()["conflicting_generation"], 20)
        conflict = peer.get_status()["conflicting_generation"]
        return generation > lost_generation and not conflict, (
            f"the origins acknowledged generations {lost_generation} and {generation}; the peer's conflicting_generation is {conflict}")


run_check(check_promise)
