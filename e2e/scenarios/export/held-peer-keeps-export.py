#!/usr/bin/env python3
"""After the loss of the exported tree, the peer links it again within seconds (mirror-operator.md).

Trigger: an exporting peer is on hold, the origin publishes a later generation, and the tree is deleted.
Expected: the held generation is exported again, because the store has all of its files.
The control omits the later publish.
"""
from lib import IS_CONTROL
import shutil
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

PATH = "pool/hello_1_all.deb"
EXPORT_TIMEOUT_S = 30


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--delta-threads", "0"))
        generation = cluster.publish_suite([("hello", "1", 5000)])
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", generation)
        replica.run_command("hold")
        if not IS_CONTROL:
            replica.wait_for_status("latest_generation", cluster.publish_suite([("hello", "2", 5000)]))
        replica.stop_process()
        shutil.rmtree(replica.export_directory)
        replica.start_process()
        is_exported = try_wait_until((replica.export_directory / PATH).exists, EXPORT_TIMEOUT_S)
        return is_exported, (f"the export {'has' if is_exported else 'lacks'} the held package; verify exits "
                             f"{replica.try_command('verify').returncode}; replica_error is {replica.get_status().get('replica_error')!r}")


run_check(check_promise)
