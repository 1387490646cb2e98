#!/usr/bin/env python3
"""apt's method and hooks read only regular files of up to 16 MiB in the peer's state directory (security.md).

Trigger: the peer's user extends apt-withdrawn to a sparse file of 64 GiB. apt runs under `ulimit -v 1000000`, so the scripts read that file.
Expected: the installation ends within 60 s. The control has the same limit, and leaves the file as it is.
"""
from lib import IS_CONTROL

import os

from lib.check import run_check
from lib.site import start_site


def check_promise():
    with start_site() as site:
        site.publish_suite([("hello", "1", 1000)])
        peer = site.start_peer()
        machine = site.create_machine("trixie").enable_peer(peer)
        machine.require_success("apt-get update --error-on=any")
        peer.stop_process()
        if not IS_CONTROL:
            os.truncate(peer.state_directory / "apt-withdrawn", 64 << 30)
        result = machine.run_script("ulimit -v 1000000; timeout --signal=KILL 60 apt-get --yes install hello >/output 2>&1")
        return result.returncode == 0, f"exit code: expected 0, actual {result.returncode} after {result.duration_s:.0f} s"


run_check(check_promise)
