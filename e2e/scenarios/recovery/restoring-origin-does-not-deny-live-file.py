#!/usr/bin/env python3
"""A live file that the archive of a restored origin has gets no 404.

Trigger: the origin is restored from a backup of its whole state directory, and starts before the trackers answer. The backup
lacks a package whose withdrawal was undone later, and the mirror stalls on it. Only the archive has the newest package.
With --key-backup, the backup has only the three documented files, nothing stalls, and the archive has 1,000 more files.
The origin then has the setting archive-directory.
Expected: the origin and a peer answer 200 or 503 for the newest package. The control keeps the origin's disk.
"""
# variants: --key-backup
from lib import IS_CONTROL
import signal
import sys
import time
from lib.check import run_check, wait_until
from lib.cluster import BACKUP_FILE_NAMES, create_cluster

RETIRED_PATH, LIVE_PATH = "pool/hello_1_all.deb", "pool/hello_2_all.deb"
IS_KEY_BACKUP = "--key-backup" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        origin, peer = cluster.origin, cluster.start_peer()
        cluster.publish_suite([("hello", "1", 5000)])
        if not IS_KEY_BACKUP:
            origin.run_command("withdraw", RETIRED_PATH)
        origin.stop_process()
        backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES if IS_KEY_BACKUP else None)
        origin.start_process()
        if IS_KEY_BACKUP:
            for index in range(1000):
                (cluster.archive_directory / f"pool/file{index}").write_text(str(index))
        else:
            origin.run_command("withdraw", "--undo", RETIRED_PATH)
            cluster.mirror.intercept = lambda handler: handler.archive_path == RETIRED_PATH and time.sleep(60)
        generation = cluster.publish_suite([("hello", "2", 5000)], synchronizes_mirror=False)
        peer.wait_for_status("generation", generation)
        origin.stop_process()
        if not IS_CONTROL:
            origin.restore_backup(backup_directory)
        paused_trackers = [] if IS_KEY_BACKUP else cluster.trackers
        for tracker in paused_trackers:
            tracker.pause_process()
        cluster.mirror.requests.clear()
        origin.start_process(*(["--archive-directory", cluster.archive_directory] if IS_KEY_BACKUP else []))
        if paused_trackers and not IS_CONTROL:
            wait_until(lambda: any(request.path == RETIRED_PATH for request in cluster.mirror.requests), "the origin asks the mirror", 20)
        for tracker in paused_trackers:
            tracker.process.send_signal(signal.SIGCONT)

        deadline, denial_times, peer_status = time.monotonic() + 35, [], None
        while (status := origin.fetch_response(LIVE_PATH)[0]) != 200 and time.monotonic() < deadline:
            if status == 404:
                denial_times.append(time.monotonic())
                peer_status = peer_status or peer.fetch_response(LIVE_PATH)[0]
            time.sleep(0.05)
        if denial_times:
            return False, (f"the origin answers 404 for {time.monotonic() - denial_times[0]:.0f} s for a live package "
                           f"of its archive, and a peer answers {peer_status}")
        return status == 200, f"the origin answers no 404, and finally {status}"


run_check(check_promise)
