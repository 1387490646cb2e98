#!/usr/bin/env python3
"""P7: a stopped origin does not delay a package that apt's idle mirror has.

Trigger: apt's source is a current https mirror outside the roster. The roster's https mirror is one publish behind,
and the http origin stops after `apt update`. The peer is not on hold.
Expected: apt downloads a new 20 kB package within 8 s; its mirror alone needs under 1 s.
With --deleted, apt's mirror has lost the package, and the origin restarts at its 404. Expected: the peer delivers it.
The control's origin keeps running.
"""
# variants: --deleted

from lib import IS_CONTROL

import os
import pathlib
import shutil
import sys
import tempfile
import time

from lib.apt import AptRoot, find_error
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import TlsMirror

MAX_DURATION_S = 8


def refuse_package(cluster, handler):
    if cluster.origin.process.poll() is not None:
        cluster.origin.spawn_process()
    handler.send_content(404, b"")
    return True


def check_promise():
    with tempfile.TemporaryDirectory() as key_directory:
        roster_mirror = TlsMirror(None, pathlib.Path(key_directory))
        os.environ["SSL_CERT_FILE"] = str(roster_mirror.certificate_path)
        with start_cluster([roster_mirror.url]) as cluster:
            apt_mirror = TlsMirror(cluster.archive_directory, cluster.directory)
            write_suite(cluster.archive_directory, [("hello", "1", 20_000)])
            cluster.publish_archive()
            roster_mirror.directory = shutil.copytree(cluster.archive_directory, cluster.directory / "mirror")
            write_suite(cluster.archive_directory, [("hello", "2", 20_000)])
            generation = cluster.publish_archive()
            peer = cluster.spawn_peer()
            peer.wait_for_generation(generation)
            apt_root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {apt_mirror.url} stable main\n",
                               f'Acquire::https::CaInfo "{apt_mirror.certificate_path}";\n')
            apt_root.run_pkgswarm(peer.binary_path, "enable", "--gateway", peer.http_address, "--archive-url", apt_mirror.url,
                                  "--state-directory", peer.state_directory, check=True)
            apt_root.update_lists().check_returncode()
            if "--deleted" in sys.argv:
                apt_mirror.intercept = lambda handler: refuse_package(cluster, handler)
            if not IS_CONTROL:
                cluster.origin.kill_process()
            start_time = time.monotonic()
            result = apt_root.run_program("apt-get", "--download-only", "--yes", "install", "hello", timeout=120)
            duration_s = time.monotonic() - start_time
            return (result.returncode == 0 and duration_s < MAX_DURATION_S,
                    f"apt exited {result.returncode} after {duration_s:.1f} s; {find_error(result.stdout)}")


run_check(check_promise)
