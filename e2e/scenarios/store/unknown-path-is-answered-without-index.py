#!/usr/bin/env python3
"""A peer that cannot find out whether a package exists answers 503, and does not delay apt.

Trigger: the trackers are down, the origin's address answers 404, and the mirror has lost its index objects.
A client of a new peer requests a retired package that the mirror has.
With --pending the package is in a new generation, whose state the mirror has without its index.
Expected: 503 or the package, and apt downloads it within 5 s. The control keeps the index objects.
"""
# variants: --pending
from lib import IS_CONTROL
import shutil
import sys
import time
from lib.apt import AptRoot
from lib.check import run_check, wait_until
from lib.cluster import create_cluster
from lib.mirror import Mirror

IS_PENDING = "--pending" in sys.argv


def check_promise():
    with create_cluster() as cluster:
        cluster.start_servers()
        cluster.publish_suite([("hello", "1", 5000)])
        apt_root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {cluster.mirror.url} stable main\n")
        apt_root.run_program("apt-get", "update").check_returncode()
        content = (cluster.archive_directory / "pool/hello_1_all.deb").read_bytes()
        generation = cluster.publish_suite([("hello", "2", 5000)])
        peer = cluster.start_peer()
        peer.wait_for_status("generation", generation)
        if IS_PENDING:
            assert peer.fetch_response("pool/hello_1_all.deb")[0] == 200
        peer.stop_process()
        if IS_PENDING:
            cluster.publish_suite([("hello", "3", 5000)])
            apt_root.run_program("apt-get", "update").check_returncode()
        for server in (cluster.origin, *cluster.trackers):
            server.stop_process()
        (cluster.mirror_directory / "pool/hello_1_all.deb").write_bytes(content)
        if not IS_CONTROL:
            shutil.rmtree(cluster.mirror_directory / ".pkgswarm/objects")
        host, port = cluster.origin.address.split(":")
        Mirror(host=host, port=int(port))
        peer.start_process()
        if IS_PENDING and not IS_CONTROL:
            wait_until(lambda: peer.get_status().get("switch_error"), "failed switch", 60)
        status, _ = peer.fetch_response(f"pool/hello_{3 if IS_PENDING else 1}_all.deb")
        apt_root.enable_gateway(peer, cluster.mirror.url).check_returncode()
        start_time = time.monotonic()
        exit_code = apt_root.run_program("apt-get", "--download-only", "--yes", "install", "hello").returncode
        duration_s = time.monotonic() - start_time
        return (status in ((200,) if IS_CONTROL else (200, 503)) and exit_code == 0 and duration_s < 5,
                f"the gateway answers {status}; apt exits {exit_code} after {duration_s:.1f} s")


run_check(check_promise)
