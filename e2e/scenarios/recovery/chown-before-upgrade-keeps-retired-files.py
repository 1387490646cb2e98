#!/usr/bin/env python3
"""O6, S11, B14: a peer of the previous release keeps retired packages for 32 generations.

Trigger: while an exporting f16bded peer is stopped, the servers are upgraded from f16bded together. The operator runs
"chown -R" on the origin's state directory before it starts again. Nothing is restored or lost.
Expected: one generation after its retirement, the export of the returned peer still has a package.
The control omits the chown.
"""
from lib import IS_CONTROL
import os
import time
from lib.cluster import run_command
from lib.operations import is_reached, run_scenario

PATH = "pool/hello_1_all.deb"
# The collection follows a switch within a minute, plus jitter.
COLLECTION_TIMEOUT_S = 80


def check_promise(swarm):
    current_binary_path, swarm.binary_path = swarm.binary_path, os.environ["PKGSWARM_RELEASED_BINARY"]
    swarm.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
    replica, generations = swarm.start_replica(), []
    for version in "1", "2":
        generations.append(swarm.publish_archive([("hello", version, 5000)]))
        replica.wait_for_status("exported_generation", generations[-1], 60)
    replica.stop_process()
    for server in swarm.origin, *swarm.trackers:
        server.stop_process()
        server.binary_path = current_binary_path
    # The origin compares the inodes' change times with the time of its head, in whole seconds.
    time.sleep(2)
    if not IS_CONTROL:
        run_command("chown", "-R", f"{os.getuid()}:{os.getgid()}", swarm.origin.state_directory)
    swarm.start_servers()
    generations.append(swarm.publish_archive([("hello", "3", 5000)]))
    replica.start_process().wait_for_status("exported_generation", generations[-1], 60)
    is_deleted = is_reached(lambda: not (replica.export_directory / PATH).exists(), COLLECTION_TIMEOUT_S)
    return not is_deleted, (f"after generations {generations} the export of the previous release "
                            f"{'lacks' if is_deleted else 'has'} a package that generation 2 retired")


run_scenario(check_promise)
