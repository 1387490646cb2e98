#!/usr/bin/env python3
"""apt gets a package from the swarm while its mirror is silent, as with 0.3.0.

Trigger: the mirror stalls in the middle of a package while the peer is stopped, and the user interrupts apt. The peer starts, the origin
has the package, and the mirror stays silent. Expected: the next installation ends within 40 s. The control runs `apt-get clean` before it.
"""
from lib import IS_CONTROL

import threading

from lib.check import run_check, wait_until
from lib.site import start_site

PATH = "pool/main/hello_1_amd64.deb"


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 400_000)])
        peer = site.start_peer("--prefetch=off")
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update")
        content, has_stalled = (site.archive.directory / PATH).read_bytes(), threading.Event()

        def stall_response(handler):
            if handler.path.endswith(".deb") and not has_stalled.is_set():
                handler.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(content) + content[:300_000])
                has_stalled.set()
            if has_stalled.is_set():
                threading.Event().wait(1000)

        site.mirror.intercept = stall_response
        peer.stop_process()
        process = machine.start_script("exec timeout --signal=INT 100 apt-get --yes install hello")
        partial_path = machine.root / "var/cache/apt/archives/partial/hello_1_amd64.deb"
        wait_until(lambda: partial_path.exists() and partial_path.stat().st_size > 200_000, "apt has a part of the package", 60)
        process.terminate()
        process.communicate()
        peer.start_process()
        result = machine.run_script(f"{'apt-get clean; ' if IS_CONTROL else ''}timeout 40 apt-get --yes install hello")
        return not result.returncode, f"exit code: expected 0, actual {result.returncode} after {result.duration_s:.1f} s"


run_check(check_promise)
