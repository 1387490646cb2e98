#!/usr/bin/env python3
"""B10: the state in an archive names a generation whose packages that archive has.

Trigger: a symbolic link selects the archive's snapshot. After a publish of the second snapshot, the
operator switches the link back to the first one, and withdraws another package. The mirror synchronizes, and the servers stop.
Expected: a new peer gets the package that its generation lists from the mirror. The control omits the withdrawal.
With --restart, the origin also restarts after the withdrawal, which is then repeated.
"""
# variants: --restart
from lib import IS_CONTROL
import sys
from lib.archivedirectory import check_reported_withdrawal
from lib.cluster import run_command, wait_until
from lib.operations import run_scenario

PATH = "pool/bad_1_all.deb"


def check_promise(swarm):
    def select_snapshot(name):
        run_command("ln", "-sfn", name, swarm.archive_directory)

    (swarm.directory / "first").mkdir()
    select_snapshot("first")
    swarm.start_servers(origin_arguments=("--delta-threads", "0"))
    swarm.publish_archive([("hello", "1", 5000), ("bad", "1", 5000)])
    run_command("cp", "-a", swarm.directory / "first", swarm.directory / "second")
    select_snapshot("second")
    swarm.publish_archive([("hello", "2", 5000), ("bad", "1", 5000)])
    select_snapshot("first")
    if not IS_CONTROL:
        check_reported_withdrawal(swarm.origin, swarm.origin.try_command("withdraw", PATH), PATH)
    if "--restart" in sys.argv and not IS_CONTROL:
        swarm.origin.stop_process()
        swarm.origin.start_process().wait_for_status("synchronized", True)
        # A roster change returns after its refresh of the archive, and so does the restore pass.
        check_reported_withdrawal(swarm.origin, swarm.origin.try_command("withdraw", "--reason", "repeated", PATH), PATH)
        swarm.origin.wait_for_status("restoring", False)
    for server in [swarm.origin, *swarm.trackers]:
        server.stop_process()
    swarm.synchronize_mirror()
    peer = swarm.start_peer()
    generation = wait_until(lambda: peer.get_status()["generation"], "the peer has a generation", 30)
    statuses = {path: peer.fetch_file(path)[0] for path in peer.list_files() if path.startswith("pool/hello")}
    return list(statuses.values()) == [200], (
        f"the snapshot of generation 1 announces generation {generation}; a peer of its mirror answers {statuses}")


run_scenario(check_promise)
