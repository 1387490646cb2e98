#!/usr/bin/env python3
""""If in doubt, run rotate-key --stolen before the first publish; it continues above every earlier number."

Trigger: the origin and the trackers are restored from backups that precede an earlier "rotate-key --stolen",
and the operator follows that advice. A peer that has the newest head is stopped during the restore.
Expected: the next publish has new generation and piece numbers, and the peer advances to it.
With --twice, two rotations of the same day precede the restore; with --published-twice, a publish follows each.
The control's earlier rotations are made without --stolen.
"""
# variants: --twice --published-twice
from lib import IS_CONTROL
import sys
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

BASE = [("base", "1", 5000)]


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        cluster.publish_suite(BASE)
        servers = [*cluster.trackers, cluster.origin]
        for server in servers:
            server.stop_process()
        backups = [server.create_backup(f"{server.name}-backup") for server in servers]
        for tracker in cluster.trackers:
            tracker.start_process()
        for rotation_index in range(2 if any("twice" in argument for argument in sys.argv[1:]) else 1):
            if rotation_index and "--published-twice" in sys.argv:
                cluster.origin.start_process()
                cluster.publish_suite(BASE + [("between", "1", 5000)])
                cluster.origin.stop_process()
            cluster.rotate_key(*([] if IS_CONTROL else ["--stolen"])).check_returncode()
        cluster.origin.start_process()
        first_generation = cluster.publish_suite(BASE + [("first", "1", 5000)])
        peer = cluster.start_peer()
        peer.run_command("get", "pool/first_1_all.deb", "dists/stable/Release")
        first_files = peer.list_files()
        peer.stop_process()

        for server in servers:
            server.kill_process()
        for server, backup_directory in zip(servers, backups):
            server.restore_backup(backup_directory)
        for tracker in cluster.trackers:
            tracker.start_process()
        cluster.rotate_key("--stolen").check_returncode()
        cluster.origin.start_process()
        second_generation = cluster.publish_suite(BASE + [("second", "1", 5000)])
        new_peer = cluster.start_peer()
        new_peer.wait_for_status("generation", second_generation)
        hashes = {entry["first_piece_number"]: entry["sha256"] for entry in first_files.values()}
        reused = sorted({entry["first_piece_number"] for entry in new_peer.list_files().values()
                         if hashes.get(entry["first_piece_number"], entry["sha256"]) != entry["sha256"]})
        peer.start_process()
        release = (cluster.archive_directory / "dists/stable/Release").read_bytes()
        is_current = try_wait_until(lambda: peer.fetch_response("dists/stable/Release")[1] == release, 10)
        alerts = [daemon.get_status()["conflicting_generation"] for daemon in [*servers, peer, new_peer]]
        return not reused and is_current and second_generation > first_generation, (
            f"generations {first_generation} and {second_generation}; piece numbers with two contents: {reused}; the earlier peer "
            f"answers {peer.fetch_response('dists/stable/Release')[0]} with the {'new' if is_current else 'old'} Release; "
            f"conflicting_generation: {alerts}")


run_check(check_promise)
