#!/usr/bin/env python3
"""The state in an archive names a generation whose packages that archive has.

Trigger: a symbolic link selects the archive's snapshot. After a withdrawal and a publish of the second snapshot, the
operator switches the link back to the first one, and runs no command. The mirror synchronizes, and the servers stop.
Expected: a new peer gets the package that its generation lists from the mirror. The control omits the withdrawal.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.process import run_command


def check_promise():
    with create_cluster() as cluster:
        def select_snapshot(name):
            run_command("ln", "-sfn", name, cluster.archive_directory)

        (cluster.directory / "first").mkdir()
        select_snapshot("first")
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000), ("bad", "1", 5000)])
        run_command("cp", "-a", cluster.directory / "first", cluster.directory / "second")
        select_snapshot("second")
        if not IS_CONTROL:
            cluster.origin.run_command("withdraw", "pool/bad_1_all.deb")
        cluster.publish_suite([("hello", "2", 5000)])
        state_path = cluster.directory / "first/.pkgswarm/state"
        first_state = state_path.read_bytes()
        select_snapshot("first")
        try_wait_until(lambda: state_path.read_bytes() != first_state, 7)
        for server in [cluster.origin, *cluster.trackers]:
            server.stop_process()
        cluster.synchronize_mirror()
        peer = cluster.start_peer()
        generation = wait_until(lambda: peer.get_status()["generation"], "the peer has a generation", 30)
        statuses = {path: peer.fetch_response(path)[0] for path in peer.list_files() if path.startswith("pool/hello")}
        return list(statuses.values()) == [200], (
            f"the snapshot of generation 1 announces generation {generation}; a peer of its mirror answers {statuses}")


run_check(check_promise)
