#!/usr/bin/env python3
"""R13, O6: withdrawals survive a rotation from an old backup, because the first start waits for a tracker majority.

Trigger: the trackers still run the previous release, and at that start only one of them runs, which missed the withdrawal.
Expected: the withdrawal survives. The control's trackers run this release.
"""
from lib import IS_CONTROL
import os
import time
from lib.operations import BACKUP_FILE_NAMES, is_reached, run_scenario

PATH = "pool/hello_1_all.deb"


def check_promise(swarm):
    swarm.create_swarm()
    for tracker in [] if IS_CONTROL else swarm.trackers:
        tracker.binary_path = os.environ["PKGSWARM_0_1_BINARY"]
    swarm.start_servers()
    swarm.publish_archive([("hello", "1", 5000)])
    origin, (lagging_tracker, *other_trackers) = swarm.origin, swarm.trackers
    backup_directory = origin.create_backup("backup", BACKUP_FILE_NAMES)
    lagging_tracker.stop_process()
    origin.run_command("withdraw", PATH)
    for server in [origin, *other_trackers]:
        server.stop_process()
    lagging_tracker.start_process()
    origin.restore_backup(backup_directory)
    swarm.rotate_key("--offline").check_returncode()
    origin.start_process(waits_for_status=False)
    has_waited = not is_reached(origin.get_status, 10)
    for tracker in other_trackers:
        tracker.start_process()
    origin.wait_for_status("synchronized", True, 60)
    time.sleep(10)
    status, _ = swarm.start_peer().fetch_file(PATH)
    return status != 200, f"the origin waited for a majority: {has_waited}; a peer answers {status} for the withdrawn file"


run_scenario(check_promise)
