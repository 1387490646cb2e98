#!/usr/bin/env python3
"""Withdrawals survive a rotation, even from an old backup.

Trigger: a majority confirms a withdrawal. The origin and the trackers are restored from earlier backups, and the operator
runs "rotate-key --stolen", as the guide advises after such a restore.
A running peer has the withdrawal, and reconnects after the origin has started.
With --archive, that peer is stopped, and the withdrawal is in the archive's .pkgswarm/state; the mirror is not yet synchronized.
With --outage, only the origin is lost: it withdrew the file during an outage of the trackers, and is restored and rotated.
With --keys-only, as with --outage, but the backup has only the three files, so that only the publish names the archive.
With --stopped-peer, the swarm has no mirror and the peer is stopped, so that no reachable node has the withdrawal.
Expected: after the next publish, the origin and the peer refuse the file.
The control restores the same backups without a rotation.
"""
# variants: --archive --outage --keys-only --stopped-peer
from lib import IS_CONTROL
import signal
import sys
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

PACKAGES, PATH = [("base", "1", 5000), ("bad", "1", 5000)], "pool/bad_1_all.deb"
IS_OUTAGE = "--outage" in sys.argv or "--keys-only" in sys.argv
USES_ARCHIVE = IS_OUTAGE or "--archive" in sys.argv
STOPS_PEER = USES_ARCHIVE or "--stopped-peer" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=USES_ARCHIVE)
        origin = cluster.origin
        cluster.publish_suite(PACKAGES)
        backups = cluster.back_up_servers()
        if "--keys-only" in sys.argv:
            backups[origin] = origin.create_backup("keys-backup", BACKUP_FILE_NAMES)
        peer = cluster.start_peer()
        peer.run_command("get", PATH)
        if IS_OUTAGE:
            peer.stop_process()
            for tracker in cluster.trackers:
                tracker.stop_process()
            backups = {origin: backups[origin]}
        origin.run_command("withdraw", PATH)
        if not IS_OUTAGE:
            wait_until(lambda: peer.fetch_response(PATH)[0] == 404, "the peer refuses the file", 60)
            if STOPS_PEER:
                peer.stop_process()

        # The pause stands for the up to 5 s that a running peer needs to dial a restarted tracker.
        peer.pause_process()
        for server in backups:
            server.kill_process()
        for server, backup_directory in backups.items():
            server.restore_backup(backup_directory)
        for tracker in cluster.trackers:
            tracker.start_process()
        if not IS_CONTROL:
            cluster.rotate_key(*([] if IS_OUTAGE else ["--stolen"])).check_returncode()
        origin.start_process()
        peer.process.send_signal(signal.SIGCONT)
        generation = cluster.publish_suite(PACKAGES + [("next", "1", 5000)])
        if STOPS_PEER:
            peer.start_process()
        peer.wait_for_status("generation", generation)
        try_wait_until(lambda: origin.get_status()["withdrawn_count"], 15)
        statuses = [daemon.fetch_response(PATH)[0] for daemon in (origin, peer)]
        return 200 not in statuses, (f"the origin has {origin.get_status()['withdrawn_count']} withdrawals; "
                                     f"the origin and the peer answer {statuses} for the withdrawn file")


run_check(check_promise)
