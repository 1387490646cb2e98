#!/usr/bin/env python3
"""A replica links a lost store back from its export, and a lost export from its store, with the retired packages.

Trigger: the state directory is restored from a backup that is on hold, and a publish retires an exported package before
`unhold`, so that the catalog skips the export's generation. The replica recovers completely. Later it loses its store,
or with --tree its export. Every server runs.
Expected: the export has the retired package. The control omits the restore.
"""
# variants: --tree
import shutil
import sys

from lib import IS_CONTROL
from lib.check import run_check
from lib.cluster import create_cluster


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=False, origin_arguments=("--delta-threads", "0"))
        generation = cluster.publish_suite([("hello", "1", 50_000)])
        replica = cluster.start_exporter()
        replica.wait_for_status("exported_generation", generation, 60)
        replica.run_command("hold")
        replica.stop_process()
        backup_directory = replica.create_backup("backup")
        replica.start_process().run_command("unhold")
        replica.wait_for_status("exported_generation", cluster.publish_suite([("hello", "2", 50_000)]), 60)
        replica.run_command("hold")
        replica.stop_process()
        if not IS_CONTROL:
            replica.restore_backup(backup_directory)
        generation = cluster.publish_suite([("hello", "3", 50_000)])
        replica.start_process().wait_for_status("latest_generation", generation, 60)
        replica.run_command("unhold")
        replica.wait_for_status("exported_generation", generation, 60)
        retired_path = replica.export_directory / "pool/hello_2_all.deb"
        assert retired_path.exists()

        replica.stop_process()
        shutil.rmtree(replica.export_directory if "--tree" in sys.argv else replica.state_directory / "store")
        replica.start_process().wait_for_status("exported_generation", generation, 60)
        return retired_path.exists(), f"the export of generation {generation} has the retired package: {retired_path.exists()}"


run_check(check_promise)
