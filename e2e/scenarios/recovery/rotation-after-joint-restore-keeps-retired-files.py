#!/usr/bin/env python3
"""Files of the generations that restored trackers have lost stay available for their retention.

Trigger: after a backup of the origin and the trackers, one generation adds a package and the next retires it. Those servers
are restored, and the operator runs "rotate-key --stolen", as the guide advises. Two replicas have the package.
With --mirror the swarm has a mirror that keeps it instead. With --no-index that mirror and the archive lack the index.
With --late-replicas the archive lacks .pkgswarm/, and the replicas start only once the origin has waited for them.
With --lost-replicas they never start, and the operator removes them.
Expected: after the next publish the origin serves the package. With --no-index and --lost-replicas the publish succeeds.
The control omits the rotation, and keeps the index.
"""
# variants: --mirror --no-index --late-replicas --lost-replicas
from lib import IS_CONTROL
import shutil
import sys
from lib.check import run_check, try_wait_until, wait_until
from lib.cluster import create_cluster
from lib.process import format_output

PATH = "pool/hello_2_all.deb"
HAS_MIRROR = "--mirror" in sys.argv or "--no-index" in sys.argv
LOSES_REPLICAS = "--lost-replicas" in sys.argv and not IS_CONTROL
STOPS_REPLICAS = "--late-replicas" in sys.argv and not IS_CONTROL or LOSES_REPLICAS


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers(has_mirror=HAS_MIRROR, replica_count=0 if HAS_MIRROR else 2, origin_arguments=("--delta-threads", "0"))
        cluster.publish_suite([("hello", "1", 5000)])
        backups = cluster.back_up_servers()
        cluster.publish_suite([("hello", "2", 5000)])
        content = (cluster.archive_directory / PATH).read_bytes()
        cluster.publish_suite([("hello", "3", 5000)])
        if HAS_MIRROR:
            (cluster.mirror_directory / PATH).write_bytes(content)
        restored_servers = [*cluster.trackers, cluster.origin]
        for server in cluster.servers if STOPS_REPLICAS else restored_servers:
            server.kill_process()
        if STOPS_REPLICAS:
            shutil.rmtree(cluster.archive_directory / ".pkgswarm", ignore_errors=True)
        for server in restored_servers:
            server.restore_backup(backups[server])
        lacks_index = "--no-index" in sys.argv and not IS_CONTROL
        for directory in (cluster.archive_directory, cluster.mirror_directory) if lacks_index else ():
            shutil.rmtree(directory / ".pkgswarm/objects")
        for tracker in cluster.trackers:
            tracker.start_process()
        if not IS_CONTROL:
            cluster.rotate_key("--stolen").check_returncode()
        cluster.origin.start_process(*["--discard-missed-generations"] * LOSES_REPLICAS)
        if LOSES_REPLICAS:
            cluster.change_roster("remove-replica", *(replica.address for replica in cluster.replicas))
        elif STOPS_REPLICAS:
            wait_until(lambda: cluster.origin.fetch_response(".pkgswarm/state")[0] == 200
                       or cluster.origin.find_log_lines("may have later generations"), "the origin has released its key or waits")
            for replica in cluster.replicas:
                replica.start_process()
        cluster.write_archive([("hello", "4", 5000)])
        result = cluster.try_publish()
        if lacks_index or LOSES_REPLICAS or result.returncode:
            return result.returncode == 0, f"publish {format_output(result)}"
        is_served = try_wait_until(lambda: cluster.origin.fetch_response(PATH) == (200, content), 20)
        return is_served, f"the origin answers {cluster.origin.fetch_response(PATH)[0]} for the retired package"


run_check(check_promise)
