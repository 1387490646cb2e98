#!/usr/bin/env python3
"""The guide's recovery from a theft completes, and keeps the withdrawals.

Trigger: the operator withdraws a file after the backup of "state". A second origin with the stolen key replaces two of three voters
with its own, which then stop. The operator follows "After a theft" while all three original voters run and have the withdrawal.
Expected: the recovery publish succeeds, at the latest with the flag that its error names, and the file stays withdrawn.
The control keeps the thief's voters running.
"""
from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import BACKUP_FILE_NAMES, create_cluster
from lib.network import allocate_address
from lib.node import Node
from lib.process import format_output

PACKAGES, PATH = [("base", "1", 5000), ("bad", "1", 5000)], "pool/bad_1_all.deb"


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False)
        origin, state_path = cluster.origin, cluster.origin.state_directory / "state"
        cluster.publish_suite(PACKAGES)
        backup = state_path.read_bytes()
        origin.run_command("withdraw", PATH)
        origin.stop_process()
        origin.create_backup("thief", BACKUP_FILE_NAMES)
        thief, added_voters = Node(cluster, "thief", "origin", allocate_address()).start_process(), []
        for tracker in cluster.trackers[:2]:
            address, key_path = allocate_address(), cluster.directory / f"keys/added-{tracker.name}.key"
            thief.run_command("roster", "replace-tracker", "--key", key_path, tracker.address, address)
            added_voters.append(cluster.create_tracker(f"added-{tracker.name}", address, key_path).start_process())
            added_voters[-1].wait_for_status("voting", True)
        for daemon in [thief, *([] if IS_CONTROL else added_voters)]:
            daemon.stop_process()

        state_path.write_bytes(backup)
        cluster.rotate_key("--offline", "--stolen").check_returncode()
        origin.start_process()
        cluster.write_archive(PACKAGES + [("next", "1", 5000)])
        first = last = origin.try_command("publish", cluster.archive_directory)
        if "--discard-missed-withdrawals" in first.stderr:
            origin.stop_process()
            origin.start_process("--discard-missed-withdrawals")
            last = origin.try_command("publish", cluster.archive_directory)
        status = origin.fetch_response(PATH)[0]
        return last.returncode == 0 and status != 200, (
            f"the origin answers {status} for the withdrawn file; last publish exit {last.returncode}; first publish {format_output(first, 130)}")


run_check(check_promise)
