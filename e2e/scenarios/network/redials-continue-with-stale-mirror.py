#!/usr/bin/env python3
"""One neighbor that reaches the servers ends a freeze, also after its restart.

Trigger: of the servers, two peers reach only a mirror that is no longer synchronized. They have sessions with each other
and with a third peer, through which they follow generations. That peer restarts and then switches.
Expected: both dial that past neighbor again, and follow it. In the control the mirror answers 503.
"""

from lib import IS_CONTROL

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.mirror import Mirror
from lib.neighbors import NeighborGroup
from lib.process import run_command


def check_promise():
    with start_cluster() as cluster:
        mirror = Mirror(cluster.directory / "stale-mirror")
        cluster.origin.run_command("roster", "add-mirror", mirror.url)
        cluster.write_file("pool/main/initial_1_amd64.deb", b"initial")
        generation = cluster.publish_archive()
        run_command("cp", "-a", cluster.archive_directory, mirror.directory)
        group = NeighborGroup(cluster, generation)
        group.block_servers()
        if IS_CONTROL:
            mirror.intercept = lambda handler: handler.send_content(503, b"")
        cluster.origin.kill_process()  # The restart closes the peers' connections to the origin.
        cluster.origin.spawn_process()
        wait_until(lambda: cluster.origin.get_status()["synchronized"], "origin synchronized", 60)
        assert group.publish_and_follow("before", 60), "the peers did not follow before the restart"
        return group.check_neighbor_restart()


run_check(check_promise)
