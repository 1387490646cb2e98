#!/usr/bin/env python3
"""For an https source, no package is requested in clear text.

Trigger: apt installs a package from an https source through the peer, and the roster has an http mirror.
After a restart `verify` finds the stored package corrupt. The control leaves it intact.
"""

from lib import IS_CONTROL

import subprocess

from lib.check import run_check
from lib.mirror import TlsMirror
from lib.site import start_site


def check_promise():
    with start_site() as site:
        generation = site.publish_suite([("hello", "1", 1000)])
        tls_mirror = TlsMirror(site.mirror.directory, site.cluster.directory)
        peer = site.start_peer("--sharing=off")
        peer.wait_for_generation(generation)
        path = next(path for path in peer.list_files() if path.endswith(".deb"))
        blob_path = peer.format_blob_path(peer.fetch_file(path))
        machine = site.create_machine("trixie")
        machine.use_tls_source(tls_mirror, tls_mirror.url)
        machine.enable_peer(peer, tls_mirror.url)
        machine.require_success("apt-get update --error-on=any && apt-get --yes install hello")
        peer.stop_process()
        if not IS_CONTROL:
            blob_path.write_bytes(bytes(blob_path.stat().st_size))
        site.mirror.requests.clear()
        peer.spawn_process()
        peer.wait_for_generation(generation)
        subprocess.run([peer.binary_path, "verify", "--state-directory", peer.state_directory], check=False)
        paths = sorted({request.path for request in site.mirror.requests if request.path.endswith(".deb")})
        return not paths, f"packages requested in clear text: {paths}"


run_check(check_promise)
