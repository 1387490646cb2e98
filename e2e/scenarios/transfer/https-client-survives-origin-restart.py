#!/usr/bin/env python3
"""A download waits 20 s for a server that fails, and gets 404 only if every server lacks the file.

Trigger: apt's source uses https and the origin http. The peer is on hold, and only the origin still has the held package.
The origin is down for the first 4 s of the installation.
Expected: apt downloads the package over the origin's session once that returns.
The control's origin keeps running. With --http, the source uses http, and the origin restarts.
"""
# variants: --http

from lib import IS_CONTROL

import os
import pathlib
import sys
import tempfile
import threading
import time

from lib.apt import AptRoot, find_error
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import Mirror, TlsMirror

OUTAGE_DURATION_S = 4


def check_promise():
    with tempfile.TemporaryDirectory() as key_directory:
        tls_mirror = TlsMirror(None, pathlib.Path(key_directory))
        os.environ["SSL_CERT_FILE"] = str(tls_mirror.certificate_path)
        mirror = Mirror() if "--http" in sys.argv else tls_mirror
        with start_cluster([mirror.url]) as cluster:
            mirror.directory = cluster.archive_directory
            write_suite(cluster.archive_directory, [("hello", "1", 20_000)])
            generation = cluster.publish_archive()
            peer = cluster.spawn_peer()
            peer.wait_for_generation(generation)
            peer.run_command("hold")
            apt_root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {mirror.url} stable main\n",
                               f'Acquire::Languages "none"; Acquire::https::CaInfo "{tls_mirror.certificate_path}";\n')
            apt_root.enable_gateway(peer, mirror.url, check=True)
            apt_root.update_lists().check_returncode()
            (cluster.archive_directory / "pool/hello_1_all.deb").unlink()
            write_suite(cluster.archive_directory, [("hello", "2", 20_000)])
            cluster.publish_archive()
            restart_timer = threading.Timer(OUTAGE_DURATION_S, cluster.origin.spawn_process)
            if not IS_CONTROL:
                cluster.origin.kill_process()
                restart_timer.start()
            start_time = time.monotonic()
            result = apt_root.run_program("apt-get", "--download-only", "--yes", "install", "hello", timeout=60)
            duration_s = time.monotonic() - start_time
            if restart_timer.is_alive():
                restart_timer.join()
            not_found_count = peer.log_path.read_text().count("a requested file is unavailable")
            return (result.returncode == 0, f"apt exited {result.returncode} after {duration_s:.1f} s; "
                    f"the peer answered 404 {not_found_count} times; {find_error(result.stdout)}")


run_check(check_promise)
