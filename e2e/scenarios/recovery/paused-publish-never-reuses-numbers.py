#!/usr/bin/env python3
"""No piece number is signed twice, even with two origins and after the loss of the newest head.

Trigger: the first origin is paused while its publish reads the archive. A second origin publishes, and a peer receives
that head and stops. The second origin and the trackers lose their disks. The first origin resumes its publish.
Expected: its generation and its piece numbers are above the lost ones.
With --control the first origin is paused before that publish instead.
"""
# variants: --one-voter --five-voters
from lib import IS_CONTROL
import json
import shutil
import signal
import subprocess
import sys
from lib.archive import generate_content
from lib.check import run_check, wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.network import allocate_address
from lib.node import Node

VOTER_COUNT = 1 if "--one-voter" in sys.argv else 5 if "--five-voters" in sys.argv else 3
BASE = [("base", "1", 5000)]


def list_piece_numbers(peer):
    """Returns the path of each first piece number of the peer's generation."""
    return {entry["first_piece_number"]: path for path, entry in peer.list_files().items()}


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, tracker_count=VOTER_COUNT, origin_arguments=("--log-level", "debug", "--delta-threads", "0"))
        origin = cluster.origin
        cluster.publish_suite(BASE)
        origin.create_backup("second-origin", BACKUP_FILE_NAMES)
        second_archive = cluster.directory / "second-archive"
        cluster.write_archive(BASE + [("lost", "1", 5000)], second_archive)
        cluster.write_archive(BASE + [("new", "1", 5000)])
        # Its import leaves time for the pause.
        (cluster.archive_directory / "pool/zz-image").write_bytes(generate_content("image", 1_000_000) * 400)

        def start_publish():
            return subprocess.Popen([cluster.binary_path, "publish", "--json", "--state-directory", origin.state_directory,
                                     cluster.archive_directory], stdout=subprocess.PIPE, text=True)

        log_offset = origin.log_path.stat().st_size
        if not IS_CONTROL:
            publish = start_publish()
            wait_until(lambda: b"stage=scanning" in origin.log_path.read_bytes()[log_offset:], "the publish reads the archive")
        origin.pause_process()
        assert b"building the index" not in origin.log_path.read_bytes()[log_offset:], "the pause came too late"

        second_origin = Node(cluster, "second-origin", "origin", allocate_address()).start_process()
        second_origin.run_command("roster", "set-origin", f"http://{second_origin.address}")
        lost_generation = json.loads(second_origin.run_command("publish", "--json", second_archive))["generation"]
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", lost_generation)
        lost_paths = list_piece_numbers(replica)
        replica.stop_process()
        for daemon in second_origin, *cluster.trackers:
            daemon.kill_process()
            shutil.rmtree(daemon.state_directory)
        for tracker in cluster.trackers:
            tracker.start_process()
        cluster.wait_for_voters()

        origin.process.send_signal(signal.SIGCONT)
        output = (start_publish() if IS_CONTROL else publish).communicate(timeout=90)[0]
        generation = json.loads(output)["generation"] if output else cluster.publish_suite()
        new_peer = cluster.start_peer()
        new_peer.wait_for_status("generation", generation)
        reused = {number: (lost_paths[number], path) for number, path in list_piece_numbers(new_peer).items()
                  if path == "pool/new_1_all.deb" and number in lost_paths}
        return generation > lost_generation and not reused, (
            f"the origins acknowledged generations {lost_generation} and {generation}; reused piece numbers: {reused}")


run_check(check_promise)
