#!/usr/bin/env python3
"""No generation is signed twice, even if every voter loses its disk.

Trigger: the origin is paused after the only voter has accepted a head, and the publish is canceled. The voter releases
that head to a peer, which then stops. The voter loses its disk. The origin resumes, and publishes another archive.
Expected: its generation is above the released one. With --control the origin is restarted before that publish.
"""

from lib import IS_CONTROL

import json
import shutil
import signal
import subprocess

from lib.archive import generate_content
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import start_cluster


def check_promise():
    with start_cluster(tracker_count=1) as cluster:
        origin, tracker = cluster.origin, cluster.trackers[0]
        cluster.write_file("pool/first", generate_content("first", 50_000))
        generation = cluster.publish_archive()
        peer = cluster.spawn_peer()
        peer.wait_for_generation(generation)

        # Each vote replaces the file, and its answer waits for the delayed sync of the directory.
        tracer = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=700000",
                                   "-p", str(tracker.process.pid)], stderr=subprocess.PIPE)
        assert b"attached" in tracer.stderr.readline()
        cluster.write_file("pool/lost", generate_content("lost", 50_000))
        vote_path = next(tracker.state_directory.rglob("votes"))
        votes = vote_path.read_bytes()
        publish = subprocess.Popen([cluster.binary_path, "publish", "--state-directory", origin.state_directory,
                                    cluster.archive_directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for description in "the reservation", "the acceptance":
            wait_until(lambda: vote_path.read_bytes() != votes, description, 30)
            votes = vote_path.read_bytes()
        origin.pause_process()
        tracer.terminate()
        tracer.wait()
        wait_until(lambda: peer.get_status()["latest_generation"] > generation, "the voter releases the head", 30)
        released_generation = peer.get_status()["latest_generation"]
        peer.stop_process()
        publish.kill()

        tracker.kill_process()
        shutil.rmtree(tracker.state_directory)
        tracker.spawn_process()
        tracker.wait_for_status("voting", True)
        if IS_CONTROL:
            origin.restart_process()
        origin.process.send_signal(signal.SIGCONT)
        cluster.write_file("pool/new", generate_content("new", 50_000))
        generation = wait_until(lambda: json.loads(origin.run_command("publish", "--json", cluster.archive_directory)),
                                "the origin publishes", 60)["generation"]

        peer.spawn_process()
        try_wait_until(lambda: "pool/new" in peer.list_files() or peer.get_status()["conflicting_generation"], 20)
        conflict = peer.get_status()["conflicting_generation"]
        return generation > released_generation and not conflict, (
            f"generation {released_generation} was released and {generation} acknowledged; the peer's conflicting_generation is {conflict}")


run_check(check_promise)
