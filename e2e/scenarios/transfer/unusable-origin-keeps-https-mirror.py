#!/usr/bin/env python3
"""P7: a peer uses a healthy https mirror if no other source may supply a package.

Trigger: apt's source and the swarm's only mirror use https, and the origin http. The peer has `--sharing=lan`.
The mirror leaves one request of the peer unanswered, and answers every other one at once.
Expected: the next installation takes under 8 s, and the peer downloads its package from the mirror.
The control's mirror answers every request. With --stopped-origin, the peer has the default sharing mode and the origin is stopped.
"""
# variants: --stopped-origin

from lib import IS_CONTROL

import os
import pathlib
import sys
import tempfile
import threading
import time

from lib.apt import AptRoot
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import TlsMirror

MAX_DURATION_S = 8


def check_promise():
    has_stalled = threading.Event()

    def stall_first_request(handler):
        if IS_CONTROL or has_stalled.is_set() or "first" not in handler.archive_path:
            return False
        has_stalled.set()
        handler.close_connection = True
        handler.rfile.read(1)  # Returns when the peer closes the connection.
        return True

    with tempfile.TemporaryDirectory() as key_directory:
        mirror = TlsMirror(None, pathlib.Path(key_directory), intercept=stall_first_request)
        os.environ["SSL_CERT_FILE"] = str(mirror.certificate_path)
        with start_cluster([mirror.url]) as cluster:
            mirror.directory, is_origin_stopped = cluster.archive_directory, "--stopped-origin" in sys.argv
            write_suite(cluster.archive_directory, [("first", "1", 20_000), ("second", "1", 20_000)])
            generation = cluster.publish_archive()
            peer = cluster.spawn_peer("--sharing=internet" if is_origin_stopped else "--sharing=lan")
            peer.wait_for_generation(generation)
            apt_root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {mirror.url} stable main\n",
                               f'Acquire::Languages "none"; Acquire::https::CaInfo "{mirror.certificate_path}";\n')
            apt_root.enable_gateway(peer, mirror.url, check=True)
            apt_root.update_lists().check_returncode()
            if is_origin_stopped:
                cluster.origin.kill_process()
            durations_s = {}
            for name in ("first", "second"):
                start_time = time.monotonic()
                result = apt_root.run_program("apt-get", "--download-only", "--yes", "install", name, timeout=120)
                durations_s[name] = time.monotonic() - start_time
            request_count = sum(request.user_agent == "pkgswarm" and "second" in request.path for request in mirror.requests)
            return (result.returncode == 0 and durations_s["second"] < MAX_DURATION_S and request_count > 0,
                    f"the first installation took {durations_s['first']:.1f} s; the second took {durations_s['second']:.1f} s, "
                    f"with exit code {result.returncode} and {request_count} requests of the peer to the healthy mirror")


run_check(check_promise)
