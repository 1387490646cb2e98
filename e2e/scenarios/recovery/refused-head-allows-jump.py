#!/usr/bin/env python3
"""No number is signed twice, even if every voter loses its disk.

Trigger: the origin is paused after the three voters have accepted a head. They release it to a peer, which then stops.
The voters lose their disks, and two of them start. The origin resumes; they refuse its commit, because they are catching up.
The origin restarts, the third voter starts, and another archive is published.
Expected: its generation and its piece numbers are above the released ones. With --control the origin restarts instead of resuming.
"""
from lib import IS_CONTROL
import json
import shutil
import signal
import subprocess
from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.protocol import parse_state

BASE = [("base", "1", 5000)]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        origin, trackers = cluster.origin, cluster.trackers
        generation = cluster.publish_suite(BASE)
        peer = cluster.start_peer()
        peer.wait_for_status("generation", generation)

        # Each vote replaces the file, and its answer waits for the delayed sync of the directory.
        tracers = [subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=300000",
                                     "-p", str(tracker.process.pid)], stderr=subprocess.PIPE) for tracker in trackers]
        assert all(b"attached" in tracer.stderr.readline() for tracer in tracers)
        cluster.write_archive(BASE + [("lost", "1", 5000)])
        vote_path = next(trackers[0].state_directory.rglob("votes"))
        state_path, votes = vote_path.with_name("released-state"), vote_path.read_bytes()
        publish = subprocess.Popen([cluster.binary_path, "publish", "--state-directory", origin.state_directory, cluster.archive_directory])
        for description in "the reservation", "the acceptance":
            wait_until(lambda: vote_path.read_bytes() != votes, description, 30)
            votes = vote_path.read_bytes()
        origin.pause_process()
        # The voters' answers must not reach the origin.
        subprocess.run(["ss", "-K", "-Htn", "(", *" or ".join(f"dst {tracker.address}" for tracker in trackers).split(), ")"], capture_output=True)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
        wait_until(lambda: peer.get_status()["latest_generation"] > generation, "the voters release the head", 30)
        wait_until(lambda: parse_state(state_path.read_bytes())["generation"] > generation, "the first voter saves it")
        peer.kill_process()
        released = parse_state(state_path.read_bytes())

        for tracker in trackers:
            tracker.kill_process()
            shutil.rmtree(tracker.state_directory)
        for tracker in trackers[:2]:
            tracker.start_process()
        if not IS_CONTROL:
            origin.process.send_signal(signal.SIGCONT)
            assert publish.wait(60) != 0, "the origin acknowledged the head"
        origin.kill_process()
        trackers[2].start_process()
        origin.start_process()
        for tracker in trackers:
            tracker.wait_for_status("voting", True)
        cluster.write_archive(BASE + [("new", "1", 5000)])
        result = json.loads(origin.run_command("publish", "--json", cluster.archive_directory))
        first_piece_number = result["next_piece_number"] - result["added_piece_count"]
        return result["generation"] > released["generation"] and first_piece_number >= released["next_piece_number"], (
            f"generation {released['generation']} was released with piece numbers below {released['next_piece_number']}, "
            f"and generation {result['generation']} was acknowledged with new ones from {first_piece_number}")


run_check(check_promise)
