#!/usr/bin/env python3
"""O6, S11, B14: a replica of the previous release keeps retired packages for 32 generations.

Trigger: while an exporting 4d16dda peer is connected, the operator runs "rotate-key --stolen" and publishes. The guide
recommends that after a restore if such peers remain, and says that it keeps all retired paths.
Expected: one generation after its retirement, the export still has a package. The control rotates without --stolen.
"""
# expected-failure: the export of the previous release lacks a package
from lib import IS_CONTROL
import os
from lib.operations import is_reached, run_scenario

PATH = "pool/hello_1_all.deb"
# The collection follows a switch within a minute, plus jitter.
COLLECTION_TIMEOUT_S = 80


def check_promise(swarm):
    swarm.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
    replica, generations = swarm.start_replica(binary_path=os.environ["PKGSWARM_0_2_BINARY"]), []
    for version in "123":
        if version == "3":
            swarm.origin.stop_process()
            swarm.rotate_key(*([] if IS_CONTROL else ["--stolen"])).check_returncode()
            swarm.origin.start_process()
        generations.append(swarm.publish_archive([("hello", version, 5000)]))
        replica.wait_for_status("exported_generation", generations[-1], 60)
    is_deleted = is_reached(lambda: not (replica.export_directory / PATH).exists(), COLLECTION_TIMEOUT_S)
    return not is_deleted, (f"after generations {generations} the export of the previous release "
                            f"{'lacks' if is_deleted else 'has'} a package that generation 2 retired; "
                            f"the origin answers {swarm.origin.fetch_file(PATH)[0]}")


run_scenario(check_promise)
