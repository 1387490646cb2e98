#!/usr/bin/env python3
"""A restore from the documented backup keeps the retained files, and their paths immutable, after `rotate-key --stolen`.

Trigger: `rotate-key --stolen` without --offline, which trusts the previous key's paths. The origin starts, and the operator
saves the three files of the backup. The origin loses its disk before the next publish, and is restored. Both replicas keep their disks,
but answer only 8 s later, while the publish waits for them.
With --changed-package, that publish has new bytes at the path of a live package.
Expected: every node serves the retained package; new bytes are refused. In the control, the origin keeps its disk.
"""
# variants: --changed-package

from lib import IS_CONTROL

import signal
import sys
import threading
import time

from lib.check import run_check, wait_until
from lib.cluster import start_cluster
from lib.httpclient import fetch_url
from lib.process import format_output
from lib.replica import publish_version, wait_for_copies


REPLICA_COUNT = 2


def check_promise():
    with start_cluster(replica_count=REPLICA_COUNT) as cluster:
        origin = cluster.origin
        (retired_path, content), = publish_version(cluster, 1).items()
        publish_version(cluster, 2)
        wait_for_copies(cluster, REPLICA_COUNT + 1)
        origin.stop_process()
        result = cluster.rotate_key("--stolen")
        assert result.returncode == 0, format_output(result)
        origin.start_process()
        wait_until(lambda: origin.fetch_response(".pkgswarm/state")[0] == 200, "rotation released", 60)
        wait_for_copies(cluster, REPLICA_COUNT + 1)
        backup = cluster.back_up_origin()
        time.sleep(2)
        if not IS_CONTROL:
            origin.kill_process()
        for replica in cluster.replicas:
            replica.pause_process()
            threading.Timer(8, replica.process.send_signal, [signal.SIGCONT]).start()
        if not IS_CONTROL:
            cluster.restore_origin(backup)
        time.sleep(1)
        if "--changed-package" in sys.argv:
            (cluster.archive_directory / "pool/hello_2_all.deb").unlink()
            cluster.write_archive([("hello", "2", 60_000)])
            result = cluster.try_publish()
            return result.returncode != 0, f"publish of new bytes at pool/hello_2_all.deb: {format_output(result, 150)}"
        cluster.write_archive([("hello", "3", 50_000)])
        report = cluster.publish_once()
        peer = cluster.start_peer()
        peer.wait_for_generation(report["generation"])
        time.sleep(5)
        addresses = [origin.address, *(replica.address for replica in cluster.replicas), peer.http_address]
        statuses = [fetch_url(f"http://{address}/{retired_path}", 60)[0] for address in addresses]
        copy_count = sum(server.format_blob_path(content).exists() for server in [origin, *cluster.replicas])
        return statuses == [200] * 4, (f"{retired_path} at the origin, the replicas and a peer: {statuses}; stored copies: {copy_count}; "
                                       f"warnings: {report.get('warnings')}")


run_check(check_promise)
