#!/usr/bin/env python3
"""The origin serves a retired file for --retained-generations, and a backup of any age is safe.

Trigger: a package is retired, the origin is backed up, a rollback adds the package again, and a later generation retires it again.
The origin is then restored from the backup, which contains the file.
Expected: the origin serves the file one generation after its last retirement. The control restarts the origin with its own disk.
"""
from lib import IS_CONTROL
from lib.check import run_check, try_wait_until
from lib.cluster import create_cluster

PATH, RETAINED_GENERATIONS = "pool/hello_1_all.deb", 4


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(origin_arguments=("--retained-generations", str(RETAINED_GENERATIONS), "--delta-threads", "0"))
        origin, versions = cluster.origin, iter(range(1, 100))

        def publish_version(hello_version):
            return cluster.publish_suite([("hello", hello_version, 5000), ("other", str(next(versions)), 5000)])

        publish_version("1")
        publish_version("2")
        origin.stop_process()
        backup_directory = origin.create_backup("backup")
        origin.start_process()
        for _ in range(12):
            publish_version("1")
        retired_generation = publish_version("3")
        origin.stop_process()
        if not IS_CONTROL:
            origin.restore_backup(backup_directory)
        origin.start_process()
        generation = publish_version("3")
        is_lost = try_wait_until(lambda: origin.fetch_response(PATH)[0] == 404, 8)
        return not is_lost, (f"on generation {generation} the origin answers {origin.fetch_response(PATH)[0]} for a file that generation "
                             f"{retired_generation} retired; lost_file_count {origin.get_status()['lost_file_count']}")


run_check(check_promise)
