#!/usr/bin/env python3
"""A retained package arrives although the origin restarts during the request.

Trigger: apt's https source redirects to another host. That host and the roster's https mirror have deleted the
package that apt's lists name. The http origin is stopped for 6 s.
Expected: the peer delivers the package after the origin's start. The control's source does not redirect.
"""

from lib import IS_CONTROL

import os
import pathlib
import sys
import tempfile
import threading

from lib.apt import AptRoot, find_error
from lib.archive import write_suite
from lib.check import run_check
from lib.cluster import start_cluster
from lib.mirror import TlsMirror

OUTAGE_DURATION_S = 6


def check_promise():
    with tempfile.TemporaryDirectory() as key_directory:
        roster_mirror = TlsMirror(None, pathlib.Path(key_directory))
        os.environ["SSL_CERT_FILE"] = str(roster_mirror.certificate_path)
        with start_cluster([roster_mirror.url]) as cluster:
            roster_mirror.directory = cluster.archive_directory
            apt_mirror = TlsMirror(cluster.archive_directory, cluster.directory)
            if not IS_CONTROL:
                apt_mirror.intercept = lambda handler: handler.send_content(302, b"", {"Location": roster_mirror.url + handler.path})
            write_suite(cluster.archive_directory, [("hello", "1", 20_000)])
            generation = cluster.publish_archive()
            peer = cluster.spawn_peer("--prefetch=off")
            peer.wait_for_generation(generation)
            bundle_path = cluster.directory / "bundle.pem"
            bundle_path.write_bytes(apt_mirror.certificate_path.read_bytes() + roster_mirror.certificate_path.read_bytes())
            apt_root = AptRoot(cluster.directory / "apt", f"deb [trusted=yes] {apt_mirror.url} stable main\n",
                               f'Acquire::https::CaInfo "{bundle_path}"; Acquire::pkgswarm::Timeout "60";\n')
            apt_root.run_pkgswarm(peer.binary_path, "enable", "--gateway", peer.http_address, "--archive-url", apt_mirror.url,
                                  "--state-directory", peer.state_directory, check=True)
            apt_root.run_program("apt-get", "update", "--error-on=any").check_returncode()
            (cluster.archive_directory / "pool/hello_1_all.deb").unlink()
            write_suite(cluster.archive_directory, [("hello", "2", 20_000)])
            peer.wait_for_generation(cluster.publish_archive())
            if "--no-outage" not in sys.argv:
                cluster.origin.kill_process()
            results = []
            installation = threading.Thread(target=lambda: results.append(
                apt_root.run_program("apt-get", "--download-only", "--yes", "install", "hello", timeout=50)))
            installation.start()
            installation.join(OUTAGE_DURATION_S)
            has_ended_early = not installation.is_alive()
            if "--no-outage" not in sys.argv:
                cluster.origin.spawn_process()
            installation.join()
            return results[0].returncode == 0, (f"apt exited {results[0].returncode}, within {OUTAGE_DURATION_S} s: "
                                                f"{has_ended_early}; {find_error(results[0].stdout)}")


run_check(check_promise)
