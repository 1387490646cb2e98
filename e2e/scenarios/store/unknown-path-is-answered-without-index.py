#!/usr/bin/env python3
"""A3, A12, A13: a peer that cannot find out whether a package exists answers 503, and does not delay apt.

Trigger: the trackers are down, the origin's address answers 404, and the mirror has lost its index objects.
A client of a new peer requests a retired package that the mirror has.
With --pending the package is in a new generation, whose state the mirror has without its index.
Expected: 503 or the package, and apt downloads it within 5 s. The control keeps the index objects.
"""
# variants: --pending
from lib import IS_CONTROL
import http.server
import shutil
import sys
import threading
import time
from lib.apt import AptRoot, MirrorHandler
from lib.cluster import wait_until
from lib.operations import run_scenario

IS_PENDING = "--pending" in sys.argv


def check_promise(swarm):
    swarm.start_servers()
    swarm.publish_archive([("hello", "1", 5000)])
    apt_root = AptRoot(swarm.directory / "apt", f"deb [trusted=yes] {swarm.mirror.url} stable main\n")
    apt_root.run_program("apt-get", "update").check_returncode()
    content = (swarm.archive_directory / "pool/hello_1_all.deb").read_bytes()
    generation = swarm.publish_archive([("hello", "2", 5000)])
    peer = swarm.start_peer()
    peer.wait_for_status("generation", generation)
    if IS_PENDING:
        assert peer.fetch_file("pool/hello_1_all.deb")[0] == 200
    peer.stop_process()
    if IS_PENDING:
        swarm.publish_archive([("hello", "3", 5000)])
        apt_root.run_program("apt-get", "update").check_returncode()
    for server in (swarm.origin, *swarm.trackers):
        server.stop_process()
    (swarm.mirror_directory / "pool/hello_1_all.deb").write_bytes(content)
    if not IS_CONTROL:
        shutil.rmtree(swarm.mirror_directory / ".pkgswarm/objects")
    host, port = swarm.origin.address.split(":")
    empty_origin = http.server.ThreadingHTTPServer((host, int(port)), MirrorHandler)
    empty_origin.directory, empty_origin.intercept, empty_origin.requests = None, lambda handler: False, []
    threading.Thread(target=empty_origin.serve_forever, daemon=True).start()
    peer.start_process()
    if IS_PENDING and not IS_CONTROL:
        wait_until(lambda: peer.get_status().get("switch_error"), "failed switch", 60)
    status, _ = peer.fetch_file(f"pool/hello_{3 if IS_PENDING else 1}_all.deb")
    apt_root.enable_gateway(peer, swarm.mirror.url).check_returncode()
    start_time = time.monotonic()
    exit_code = apt_root.run_program("apt-get", "--download-only", "--yes", "install", "hello").returncode
    duration_s = time.monotonic() - start_time
    return (status in ((200,) if IS_CONTROL else (200, 503)) and exit_code == 0 and duration_s < 5,
            f"the gateway answers {status}; apt exits {exit_code} after {duration_s:.1f} s")


run_scenario(check_promise)
