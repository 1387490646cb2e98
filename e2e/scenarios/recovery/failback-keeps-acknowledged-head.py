#!/usr/bin/env python3
"""A voter with an intact disk catches up before it votes, because its key may have voted elsewhere.

Trigger: a voter moves to a copy of its state directory, which accepts a head together with one other voter. That voter
stops, the origin is restored, and the moved voter starts again in its unchanged first directory.
Expected: the next acknowledged publish continues from that head. The control starts the voter in the copy.
"""
from lib import IS_CONTROL
import json
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        origin, (stopped_voter, moved_voter, lagging_voter) = cluster.origin, cluster.trackers
        cluster.publish_suite([("first", "1", 5000)])
        backup_directory, first_directory = origin.create_backup("backup", BACKUP_FILE_NAMES), moved_voter.state_directory
        moved_voter.stop_process()
        moved_voter.state_directory = moved_voter.create_backup("standby")
        moved_voter.start_process().wait_for_status("voting", True)
        lagging_voter.kill_process()
        cluster.publish_suite([("second", "1", 5000)])
        for server in origin, stopped_voter, moved_voter:
            server.kill_process()
        origin.restore_backup(backup_directory)
        if not IS_CONTROL:
            moved_voter.state_directory = first_directory
        for server in moved_voter, lagging_voter, origin:
            server.start_process()
        result = origin.try_command("publish", "--json", cluster.archive_directory)
        if result.returncode:
            stopped_voter.start_process().wait_for_status("voting", True)
            result = origin.try_command("publish", "--json", cluster.archive_directory)
        result.check_returncode()
        changed_file_count = json.loads(result.stdout)["changed_file_count"]
        return changed_file_count == 0, f"a publish of the acknowledged archive changes {changed_file_count} files"


run_check(check_promise)
